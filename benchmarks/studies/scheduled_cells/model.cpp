// Frame-level model of receiver-driven cells on several frequencies. journal/study-scheduled-cells.md
// specifies the protocol.
#include <fstream>
#include <iostream>
#include <sstream>

#include "verification.h"

void add_links(const vector<Link>& links) {
  for (auto [a, b, margin_db] : links)
    margins_db[a][b] = margins_db[b][a] = margin_db, radios[a].links.push_back(b),
    radios[b].links.push_back(a);
}

// Scenario events are in order of time. Each one schedules the next, which keeps the event queue short.
void read_next_event(std::istream& input) {
  char type;
  for (double at_s; input >> type >> at_s;) {
    if (type == 'L') {
      int index;
      input >> index;
      return call_at(at_s, [index, &input, links = read_links(input)] {
        for (int peer : radios[index].links)
          margins_db[index][peer] = margins_db[peer][index] = -99, std::erase(radios[peer].links, index);
        radios[index].links.clear();
        add_links(links);
        read_next_event(input);
      });
    }
    Message message{at_s};
    input >> message.sender >> message.recipient >> message.text_bytes >> message.is_emergency;
    message.is_outsider = roles[message.sender] == OUTSIDER || roles[message.recipient] == OUTSIDER;
    static std::mt19937_64 traffic_engine(option::seed + 1000);
    if ((traffic_engine() >> 11) * 0x1p-53 > option::load / SCENARIO_LOAD) continue;
    return call_at(at_s, [message, &input] {
      messages.push_back(message);
      messages.back().cell =
          handhelds[roles[message.sender] == HANDHELD ? message.sender : message.recipient].cell;
      submit_message(messages.size() - 1);
      read_next_event(input);
    });
  }
}

// Gives each node the state that it has after the join.
void start_nodes() {
  for (int index = 0; index < RELAY_COUNT; index++) {
    radios[index].tunings = {{-NEVER, relays[index].frequency}};
    relays[index].last_beacon_s = -option::beacon_s * draw_uniform();
    set_relay_timer(index, draw_uniform(), run_schedule);
    call_at(option::link_report_s * draw_uniform(), [=] { send_link_report(index); });
  }
  for (int index = RELAY_COUNT; index < RADIO_COUNT; index++) {
    Handheld& handheld = handhelds[index];
    locations[index].relay = handheld.registered_cell = handheld.cell;
    radios[index].tunings = {{-NEVER, relays[handheld.cell].frequency}};
    handheld.scan_index = random_engine() % 64;
    for (int relay = 0; relay < RELAY_COUNT; relay++)
      if (survey_db[index][relay] >= 0)
        handheld.neighbors[relay] = {survey_db[index][relay], 0, compute_planned_price(relay)};
    call_at(2 * draw_uniform(), [=] { check_cell(index); });
  }
}

void print_latency(const char* name, auto is_selected) {
  vector<double> times_s;
  for (auto& message : messages)
    if (message.sent_s >= warmup_s && is_selected(message))
      times_s.push_back(min(message.proven_s - message.sent_s, 9999.));
  std::ranges::sort(times_s);
  if (times_s.empty()) return;
  printf("%s_count=%zu %s_late=%.5f %s_p50_s=%.1f %s_p99_s=%.1f ", name, times_s.size(), name,
         double(times_s.end() - std::ranges::upper_bound(times_s, 120)) / times_s.size(), name,
         times_s[times_s.size() / 2], name, times_s[times_s.size() * 99 / 100]);
}

void print_activity(const char* name, Role role) {
  static const char* activity_names[] = {"down_payload", "up_payload",    "link_headers", "turnaround",
                                         "poll_timeout", "cell_payload",  "cell_headers", "grant_slots",
                                         "access_used",  "access_unused", "visit"};
  auto get_busy_s = [](const Relay& relay) {
    return std::accumulate(relay.activity_s, relay.activity_s + ACTIVITY_COUNT,
                           -relay.activity_s[ACCESS_UNUSED]);
  };
  int busiest = -1;
  for (int index = 0; index < RELAY_COUNT; index++)
    if (roles[index] == role && (busiest < 0 || get_busy_s(relays[index]) > get_busy_s(relays[busiest])))
      busiest = index;
  for (int activity = 0; activity < ACTIVITY_COUNT; activity++)
    printf("%s_%s=%.4f ", name, activity_names[activity], relays[busiest].activity_s[activity] / duration_s);
  printf("%s_period_s=%.1f %s_children=%zu ", name, relays[busiest].period_s, name,
         relays[busiest].children.size());
}

void print_results() {
  print_latency("all", [](auto&) { return true; });
  print_latency("emergency", [](auto& message) { return message.is_emergency; });
  if (option::details) {
    print_latency("outsider", [](auto& message) { return message.is_outsider; });
    print_latency("upward", [](auto& message) { return roles[message.recipient] == COORDINATOR; });
    print_latency("downward", [](auto& message) { return roles[message.sender] == COORDINATOR; });
    print_latency("peer", [](auto& message) {
      return roles[message.sender] == HANDHELD && roles[message.recipient] == HANDHELD;
    });
    print_latency("direct", [](auto& message) { return message.is_direct; });
    print_activity("gateway", GATEWAY), print_activity("relay", RELAY);
    for (auto& [name, value] : counters) printf("%s=%.0f ", name.c_str(), value);
    printf("proven_count=%ld ", std::ranges::count_if(messages, [](auto& message) {
             return message.proven_s >= warmup_s && message.proven_s < warmup_s + duration_s;
           }));
    printf("queue_bytes_max=%d ", std::ranges::max(relays | std::views::transform(&Relay::queue_bytes_max)));
    printf("duty_max=%.3f ",
           std::ranges::max(radios | std::views::transform(&Radio::airtime_s)) / duration_s);
  }
  printf("checked_receptions=%zu violations=%d\n", receptions.size(), violation_count);
}

// With details=2, prints each relay's time and the late messages of its cell.
void print_relays() {
  for (int index = 0; index < RELAY_COUNT; index++) {
    const Relay& relay = relays[index];
    int count = 0, late_count = 0;
    for (auto& message : messages)
      if (message.sent_s >= warmup_s && message.cell == index)
        count++, late_count += message.proven_s - message.sent_s > 120;
    fprintf(stderr, "%2d parent %2d (%4.1f dB) depth %d f %2d T %4.1f plan %.2f now %.2f late %3d/%4d |",
            index, relay.parent, relay.parent < 0 ? 0 : margins_db[index][relay.parent], relay.depth,
            relay.frequency, relay.period_s, get_planned_utilization(index), get_utilization(relay),
            late_count, count);
    for (double activity_s : relay.activity_s) fprintf(stderr, " %2.0f", 100 * activity_s / duration_s);
    fprintf(stderr, "\n");
  }
}

// With verify=1 trace=N, prints the frames of N late messages and of their handhelds. A "!" marks a lost
// frame.
void print_traces() {
  std::set<std::pair<int, long>> decoded;
  for (auto [index, frame] : receptions) decoded.insert({index, frame->id});
  vector<int> late_messages;
  for (int index = 1; index < int(messages.size()); index++)
    if (messages[index].sent_s >= warmup_s && messages[index].proven_s - messages[index].sent_s > 120)
      late_messages.push_back(index);
  std::ranges::shuffle(late_messages, random_engine);
  for (int index : late_messages | std::views::take(int(option::trace))) {
    const Message& message = messages[index];
    fprintf(stderr, "\n%d>%d at %.0f s, cell %d, took %.0f s:", message.sender, message.recipient,
            message.sent_s, message.cell, min(9999., message.proven_s - message.sent_s));
    for (const Frame& frame : frames) {
      if (frame.start_s < message.sent_s || frame.start_s > min(message.proven_s, message.sent_s + 150))
        continue;
      int target = frame.target;
      char kind = frame.sender == message.sender || frame.sender == message.recipient ? '-' : 0;
      for (auto& grant : frame.grants)
        if (grant.handheld == message.sender) kind = 'g', target = grant.handheld;
      for (auto& packet : frame.packets)
        if (packet.message == index || contains(packet.shares, index))
          kind = packet.is_inquiry ? '?' : "MPLK"[packet.kind], target = frame.type != CELL ? target
                                                                         : packet.kind == MESSAGE
                                                                             ? message.recipient
                                                                             : message.sender;
      if (kind)
        fprintf(stderr, " %.0f:%d>%d%c%c%s", frame.start_s - message.sent_s, frame.sender, target,
                "cpragd"[frame.type], kind, decoded.contains({target, frame.id}) ? "" : "!");
    }
  }
  fprintf(stderr, "\n");
}

int main(int argument_count, char** arguments) {
  initialize_model(argument_count, arguments);
  std::ifstream input(arguments[1]);
  if (!input) exit_with_error("cannot read ", arguments[1]);
  int node_count;
  input >> node_count >> warmup_s >> duration_s;
  for (int index = 0, role; index < node_count && input >> role; index++) roles[index] = Role(role);
  add_links(read_links(input));
  option::given_plan ? read_plan(std::cin) : create_plan();
  start_nodes();
  read_next_event(input);
  while (now_s < warmup_s + duration_s + 121) {
    std::pop_heap(events.begin(), events.end());
    Event event = std::move(events.back());
    events.pop_back();
    now_s = event.at_s;
    event.callback();
  }
  if (option::verify) verify_radio(), verify_messages();
  print_results();
  if (option::details > 1) print_relays();
  if (option::trace) print_traces();
  return violation_count > 0;
}
