// Frame-level model of the contention protocol on several frequencies under field conditions. Use run.py.
// Acknowledgements, retries, beacons and inquiries are frames that cost airtime and can be lost. Not modeled:
// joining, faults, route changes after the warm-up, and the transport of link estimates between relays.
#include <charconv>
#include <fstream>
#include <iostream>
#include <sstream>

#include "medium.h"
#include "plan.h"

// Reads whitespace-separated values, several times faster than std::istream.
struct Reader {
  std::string text;
  size_t position = 0;
  explicit operator bool() const { return position < text.size(); }
  template <typename Value>
  Reader& operator>>(Value& value) {
    while (*this && isspace(text[position])) position++;
    if constexpr (std::is_same_v<Value, char> || std::is_same_v<Value, bool>)
      value = *this ? text[position++] - (std::is_same_v<Value, bool> ? '0' : 0) : 0;
    else
      position = std::from_chars(&text[position], text.data() + text.size(), value).ptr - text.data();
    return *this;
  }
};

void add_links(const vector<Link>& links) {
  for (auto [a, b, margin_db] : links)
    margins_db[a][b] = margins_db[b][a] = margin_db, nodes[a].links.push_back(b), nodes[b].links.push_back(a);
}

void read_events(Reader& input, double end_s) {
  char type;
  for (double at_s; input >> type >> at_s;) {
    if (type == 'L') {
      int index;
      input >> index;
      call_at(at_s, [=, links = read_links(input)] {
        for (int peer : nodes[index].links)
          margins_db[index][peer] = margins_db[peer][index] = -99, std::erase(nodes[peer].links, index);
        nodes[index].links.clear();
        add_links(links);
      });
      continue;
    }
    Message message{at_s};
    input >> message.sender >> message.recipient >> message.text_bytes >> message.is_emergency;
    message.is_outsider = nodes[message.sender].role == OUTSIDER || nodes[message.recipient].role == OUTSIDER;
    if (draw_uniform() > option::load / SCENARIO_LOAD || (message.is_outsider && !option::outsider) ||
        at_s > end_s)
      continue;
    call_at(at_s, [=, index = messages.size()] {
      nodes[message.recipient].inbound_messages.push_back(index), send_message(index);
    });
    messages.push_back(message);
  }
}

// Applies the generator's --dense rule: every pair of relays has a margin of at least 8 dB.
void link_all_relays() {
  for (int a = 0; a < RELAY_COUNT; a++)
    for (int b = 0; b < a; b++)
      margins_db[a][b] < 0 ? add_links({{a, b, 8}})
                           : void(margins_db[a][b] = margins_db[b][a] = max(margins_db[a][b], 8.f));
}

// Gives each node the estimates that it has after joining. On several frequencies, a handheld has only what a
// scan gives: the mean of two faded samples, and nothing of a weak relay if it lost both frames.
void initialize_neighbors() {
  for (int index = 0; index < radio_count; index++) {
    double best_db = *std::max_element(margins_db[index], margins_db[index] + RELAY_COUNT);
    for (int relay = 0; relay < RELAY_COUNT; relay++) {
      double margin_db = margins_db[index][relay];
      bool is_heard = margin_db >= 0;
      if (is_heard && is_multifrequency() && !is_relay(index)) {
        is_heard = margin_db == best_db || draw_uniform() > pow(compute_loss(margin_db), 2);
        margin_db = std::clamp(get_shadowed_db(index, relay) + M_SQRT2 * draw_normal(), 0., 31.);
      }
      nodes[index].neighbors[relay] = {max(margin_db, 0.), is_heard ? 0 : -NEVER};
    }
    nodes[index].last_scan_s = -option::scan_period_s * draw_uniform();
  }
}

void initialize_routes(double warmup_s) {
  vector<double> root_costs(RELAY_COUNT);
  for (int pass = 0; pass < 30; pass++) {
    build_trees(root_costs);
    for (double& cost : root_costs) cost *= 0.85;
    for (int index = RELAY_COUNT; nodes[index].role == HANDHELD; index++) {
      Node& node = nodes[index];
      for (int relay = 0; relay < RELAY_COUNT; relay++) node.neighbors[relay].cost = nodes[relay].cost;
      node.parent = -1;
      node.last_relay = node.parent = select_relay(node);
      root_costs[nodes[node.parent].root] += 0.15 * option::load_cost;
    }
  }
  if (option::plan_trees || is_multifrequency()) return make_plan(warmup_s);
  for (double at_s : {900, 1100})
    call_at(at_s, [=] {
      build_trees(root_costs);
      for (int index = 0; index < RELAY_COUNT; index++)
        for (auto entry : vector(nodes[index].queue)) {
          if (entry->is_done || !is_relay(entry->next_hop) ||
              find_next_hop(index, entry->packet) == entry->next_hop)
            continue;
          entry->is_done = true;
          enqueue_packet(entry->packet.is_upward ? index : nodes[entry->packet.relay].root, entry->packet);
        }
    });
}

// Prints the late share for each kind of message, as a share of all messages.
void print_late_shares(double start_s, double message_count) {
  const char* names[] = {"outsider", "between_handhelds", "downward", "upward"};
  double late_counts[4] = {}, walker_count = 0;
  for (auto& message : messages) {
    if (message.sent_s < start_s || message.proven_s - message.sent_s <= 120) continue;
    bool is_upward = nodes[message.sender].role == HANDHELD;
    late_counts[message.is_outsider                         ? 0
                : !is_upward                                ? 2
                : nodes[message.recipient].role == HANDHELD ? 1
                                                            : 3]++;
    walker_count += ((is_upward ? message.sender : message.recipient) - RELAY_COUNT) / 6 % 2 == 0;
  }
  for (int kind = 0; kind < 4; kind++)
    printf(" late_%s=%.5f", names[kind], late_counts[kind] / message_count);
  printf(" late_walking=%.5f", walker_count / message_count);
}

// Prints NAME=NUMBER pairs: the late share, times to proof, and the airtime for each message.
int main(int argument_count, char** arguments) {
  initialize_model(argument_count, arguments);
  if (option::frequencies < 1 || option::frequencies > FREQUENCY_COUNT_MAX)
    return std::cerr << "frequencies=" << option::frequencies << " is not from 1 to " << FREQUENCY_COUNT_MAX
                     << "\n",
           2;
  // One more byte holds a relay's frequency and the visit flags, or a handheld's epoch.
  if (is_multifrequency()) option::relay_header++, option::handheld_header++, option::up_header++;
  Reader input{(std::ostringstream() << std::ifstream(arguments[1]).rdbuf()).str()};
  if (!input) return std::cerr << "cannot read the scenario " << arguments[1] << "\n", 2;
  int node_count, warmup_s, duration_s;
  input >> node_count >> warmup_s >> duration_s;
  for (int index = 0, role; index < node_count && input >> role; index++) nodes[index].role = Role(role);
  while (nodes[radio_count].role <= HANDHELD) radio_count++;
  double end_s = warmup_s + min<double>(duration_s, option::duration_s);
  add_links(read_links(input));
  if (option::dense) link_all_relays();
  read_events(input, end_s);
  initialize_neighbors();
  initialize_routes(warmup_s);
  for (int index = 0; index < radio_count; index++)
    tuning_logs[index].push_back({-NEVER, nodes[index].frequency});
  for (int index = RELAY_COUNT; nodes[index].role == HANDHELD; index++)
    nodes[index].last_frame_s = -3600, call_at(60 * draw_uniform(), [=] { check_location(index); });
  for (int index = 0; index < RELAY_COUNT; index++)
    nodes[index].last_cell_frame_s = -option::beacon_s * draw_uniform(), set_timer(index, 0);
  while (now_s < end_s + option::drain_s) run_next_event();
  vector<double> times_s;
  for (auto& message : messages)
    if (message.sent_s >= warmup_s) times_s.push_back(message.proven_s - message.sent_s);
  std::ranges::sort(times_s);
  double late_count = times_s.end() - std::ranges::upper_bound(times_s, 120);
  printf("all_late=%.6f all_p50_s=%.1f all_p99_s=%.1f airtime_s=%.2f", late_count / times_s.size(),
         min(times_s[times_s.size() / 2], 999.), min(times_s[times_s.size() * 0.99], 999.),
         airtime_s / messages.size());
  print_late_shares(warmup_s, times_s.size());
  if (option::details) {
    printf(" scan_steps=%ld switches=%ld", scan_step_count, switch_count);
    print_gateway_time(warmup_s, end_s), print_reception_shares();
  }
  if (option::audit) audit_radios(), audit_messages(EXPIRY_S);
  printf("\n");
}
