// A relay or gateway: it polls its children, visits its parent, and gives the remaining time to its cell.
// A node reads another relay's record only for the plan's constants: frequency, period, depth and parents.
#pragma once
#include "backbone.h"

void run_schedule(int index);

// Replaces the relay's only timer.
void set_relay_timer(int index, double at_s, void (*handler)(int)) {
  int generation = ++relays[index].timer_generation;
  call_at(at_s, [index, generation, handler] {
    if (relays[index].timer_generation == generation) handler(index);
  });
}

void record_activity(Relay& relay, Activity activity, double duration_s) {
  relay.activity_s[activity] += duration_s * is_measuring();
}

// Adds to the moving averages of the time that payload needs and of the transmit time.
void record_work(Relay& relay, double work_s, double airtime_s = 0) {
  double decay = now_s < warmup_s * 0.55 ? 1 : exp((relay.work_at_s - now_s) / option::price_time_s);
  relay.work_at_s = now_s;
  if (now_s < warmup_s * 0.55) return;  // The averages keep their initial values until traffic has started.
  relay.work_share = relay.work_share * decay + work_s / option::price_time_s;
  relay.airtime_share = relay.airtime_share * decay + airtime_s / option::price_time_s;
}

double get_utilization(const Relay& relay) { return relay.work_share + relay.overhead_share; }
double get_load(const Relay& relay) {
  return max(get_utilization(relay), relay.airtime_share / option::duty_cycle);
}

// Returns the price of a message that enters the relay at a cost of `entry_s` of its time.
double get_price(const Relay& relay, double entry_s) {
  if (!option::online_prices) return 0;
  return relay.parent_price +
         compute_price(get_load(relay)) * (entry_s + option::link_message_s * (relay.parent >= 0));
}

double update_congestion(Relay& relay, double change = 0) {
  double level = max(0., relay.congestion - option::congestion_decay_per_s * (now_s - relay.congestion_at_s));
  relay.congestion_at_s = now_s;
  return relay.congestion = std::clamp(level + change, 0., option::congestion_max);
}

int count_queued_bytes(const vector<Entry>& queue) {
  int size = 0;
  for (auto& entry : queue) size += (entry.packet.size + option::up_header) * !entry.frame_id;
  return size;
}

// Returns whether the node withholds grants: a relay for its upward queue, and a gateway for its downward
// queue.
bool is_full(const Relay& relay) {
  return relay.parent < 0 ? count_queued_bytes(relay.down_queue) > 3 * option::queue_max
                          : count_queued_bytes(relay.up_queue) > option::queue_max;
}

// Returns the child through which `packet` leaves `index`, or -1 if it is for the relay's own cell.
int find_child(int index, const Packet& packet) {
  int child = -1;
  for (int hop = packet.relay; hop != index; hop = relays[hop].parent) child = hop;
  return child;
}

vector<int> list_recipients(const Packet& packet) {
  vector<int> recipients;
  for (int message : packet.shares)
    if (!contains(recipients, messages[message].sender)) recipients.push_back(messages[message].sender);
  return packet.shares.size() ? recipients : vector{packet.handheld};
}

void enqueue_at_relay(int index, const Packet& packet) {
  Relay& relay = relays[index];
  if (packet.kind == CONTROL && (packet.is_upward ? relay.parent < 0 : packet.relay == index)) return;
  if (packet.is_upward && relay.parent < 0)
    return call_at(now_s + BACKBONE_ROUND_TRIP_S, [packet] { receive_at_backbone(packet); });
  auto& queue = packet.is_upward ? relay.up_queue : relay.down_queue;
  for (auto& entry : queue)
    if (packet.message && entry.packet.get_id() == packet.get_id() && entry.packet.relay == packet.relay &&
        entry.packet.shares == packet.shares)
      return;
  Entry& entry = queue.emplace_back(packet, now_s);
  if (!packet.is_upward && packet.relay == index)
    for (int handheld : list_recipients(packet)) {
      auto level = relay.handheld_levels_db.find(handheld);
      bool is_weak = level != relay.handheld_levels_db.end() && level->second < option::answer_ack_db;
      if (packet.kind == MESSAGE || (packet.kind == KEY && option::key_grant) || is_weak)
        entry.unconfirmed.push_back(handheld);
    }
  relay.queue_bytes_max =
      max(relay.queue_bytes_max, count_queued_bytes(relay.up_queue) + count_queued_bytes(relay.down_queue));
}

// Drops finished and expired entries. Emergencies go first. Answers, and packets of exchanges that cross the
// radio four times, each count as older by priority_s.
void sort_queue(vector<Entry>& queue) {
  std::erase_if(queue,
                [](auto& entry) { return entry.is_done || now_s - entry.queued_s > PACKET_LIFETIME_S; });
  std::ranges::stable_sort(queue, {}, [](auto& entry) {
    const Packet& packet = entry.packet;
    const Message& message = messages[packet.message];
    bool has_long_path = message.is_outsider || max(message.sender, message.recipient) < RADIO_COUNT;
    return std::pair{!is_emergency(packet),
                     entry.queued_s + option::priority_s * ((packet.kind == MESSAGE) - has_long_path)};
  });
}

// Returns the frame size that `duration_s` and the duty cycle permit. Headers keep a reserve of the credit.
int get_frame_limit(int index, double duration_s) {
  return compute_frame_bytes(min(duration_s, get_credit_s(index) - 2));
}

// Returns whether a gateway keeps its own cell's shares to merge them with later ones.
bool is_holding_shares(int index) {
  const Relay& relay = relays[index];
  if (relay.parent >= 0 || !option::aggregation) return false;
  double hold_s = option::hold_s * pow(min(1., get_load(relay)), 2);
  int share_count = 0;
  for (auto& entry : relay.down_queue) {
    if (entry.packet.relay != index || entry.packet.shares.empty()) continue;
    bool is_urgent =
        now_s - entry.queued_s >= hold_s || is_emergency(entry.packet) || entry.unconfirmed.size();
    if (is_urgent || ++share_count >= option::aggregate_max) return false;
  }
  return true;
}

// Adds a downward packet if `frame` stays within `size_max`. Only a gateway merges shares, and only for one
// cell.
bool add_downward_packet(Frame& frame, const Packet& packet, int size_max) {
  if (packet.shares.size() && roles[frame.sender] == GATEWAY && option::aggregation)
    for (Packet& other : frame.packets) {
      if (other.shares.empty() || other.relay != packet.relay || other.shares.size() >= option::aggregate_max)
        continue;
      if (frame.size + option::share > size_max) return false;
      other.shares.push_back(packet.message), other.size += option::share, frame.size += option::share;
      return true;
    }
  int size = packet.size + option::down_header;
  if (frame.size + size > size_max) return false;
  frame.packets.push_back(packet), frame.size += size;
  return true;
}

// ---- The parent's side of a visit ----

double get_visit_deadline_s(const Relay& child, double due_s) { return due_s + child.visit_max_s; }
double get_departure_s(const Relay& relay) {
  return relay.visit_due_s + get_clock_error_s(relay.clock) - option::visit_guard_s - option::retune_s;
}
bool is_exchange_continuing(const Frame& poll, const Frame& response) {
  return poll.may_continue && (poll.backlog_bytes || response.backlog_bytes);
}

void finish_exchange(int index) {
  Relay& relay = relays[index];
  Child& child = relay.children[std::exchange(relay.polled_child, -1)];
  record_work(relay, now_s - relay.exchange_start_s);
  child.due_s += relay.period_s, child.poll_count = child.failure_count = 0;
  run_schedule(index);
}

void send_poll(int index);

void handle_poll_timeout(int index) {
  Relay& relay = relays[index];
  record_activity(relay, POLL_TIMEOUT, now_s - relay.last_poll->end_s);
  Child& child = relay.children[relay.polled_child];
  child.size_limit = max(135., child.size_limit * option::shrink_factor);
  if (child.failure_count++ >= option::poll_retries) return finish_exchange(index);
  // A short payload is repeated at once. A long one waits until a response shows that it was lost.
  if (relay.last_poll->size - option::poll_header <= option::repoll_bytes)
    for (auto& entry : relay.down_queue)
      if (entry.frame_id == relay.last_poll->id) entry.frame_id = 0;
  send_poll(index);
}

void send_poll(int index) {
  Relay& relay = relays[index];
  Child& child = relay.children[relay.polled_child];
  double deadline_s = get_visit_deadline_s(relays[child.index], child.due_s),
         exchange_s = get_exchange_overhead_s();
  double available_s =
      min(deadline_s - get_latency_max_s() - 0.05, get_departure_s(relay) - exchange_s) - now_s;
  if (min(available_s, get_credit_s(index)) < compute_airtime_s(option::poll_header))
    return count_event("polls_skipped", !child.poll_count), finish_exchange(index);
  Frame& frame = create_frame(POLL, index, child.index, relay.frequency, option::poll_header);
  int size_max = min<int>(get_frame_limit(index, available_s), option::poll_header + option::poll_payload);
  sort_queue(relay.down_queue);
  for (auto& entry : relay.down_queue) {
    const Packet& packet = entry.packet;
    if (find_child(index, packet) != child.index) continue;
    int packet_limit = frame.packets.empty() ? size_max : min(size_max, child.size_limit);
    if (!entry.frame_id && add_downward_packet(frame, packet, packet_limit))
      entry.frame_id = frame.id;
    else if (!entry.frame_id || child.failure_count)
      frame.backlog_bytes += packet.size;
  }
  double airtime_s = compute_airtime_s(frame.size), end_s = now_s + airtime_s + TRANSMIT_JITTER_S;
  // The grant sets the timeout, so it stays near the expected response.
  double demand_bytes =
      max(option::response_min, child.backlog_bytes + option::response_gain * child.mean_response_bytes);
  if (child.poll_count > child.failure_count) demand_bytes = child.backlog_bytes;
  if (child.failure_count && child.poll_count == child.failure_count) demand_bytes *= option::repoll_grant;
  int limit_bytes =
      compute_frame_bytes(min(get_departure_s(relay), deadline_s + 1.5) - end_s - get_latency_max_s()) -
      option::response_header;
  limit_bytes = min(limit_bytes, child.size_limit);
  frame.grant_bytes = max(0, min<int>(is_full(relay) ? 60 : demand_bytes, limit_bytes));
  double timeout_s = 2 * get_latency_max_s() + TRANSMIT_JITTER_S +
                     compute_airtime_s(option::response_header + frame.grant_bytes);
  // A further round must not delay the next child by more than continue_s, unless this poll moves no packet.
  double next_due_s = NEVER;
  for (auto& other : relay.children) next_due_s = min(next_due_s, &other == &child ? NEVER : other.due_s);
  bool is_empty_poll = child.poll_count == child.failure_count && frame.packets.empty();
  frame.may_continue = ++child.poll_count < option::poll_rounds && !is_full(relay) &&
                       (is_empty_poll || end_s + exchange_s < next_due_s + option::continue_s) &&
                       end_s + exchange_s + 0.5 < min(deadline_s, get_departure_s(relay));
  frame.acks = {child.last_response_id}, frame.price = get_price(relay, option::link_message_s);
  double header_s = compute_airtime_s(option::poll_header);
  record_activity(relay, LINK_HEADERS, header_s), record_activity(relay, DOWN_PAYLOAD, airtime_s - header_s);
  record_work(relay, 0, airtime_s);
  relay.last_poll = &frame;
  if (!option::poll_sense)
    return set_relay_timer(index, transmit_frame(frame) + timeout_s, handle_poll_timeout);
  relay.timer_generation++, relay.is_poll_in_modem = true;
  transmit_when_clear(frame, [=] {
    relays[index].is_poll_in_modem = false;
    set_relay_timer(index, now_s + timeout_s, handle_poll_timeout);
  });
}

void receive_response(int index, const Frame& frame) {
  Relay& relay = relays[index];
  auto& child = *std::ranges::find(relay.children, frame.sender, &Child::index);
  child.size_limit = min(500, child.size_limit + 40);
  child.last_response_id = frame.id, child.backlog_bytes = frame.backlog_bytes;
  if (child.poll_count <= child.failure_count + 1)
    child.mean_response_bytes += (frame.size - option::response_header - child.mean_response_bytes) / 8;
  for (auto& entry : relay.down_queue)
    if (entry.frame_id && find_child(index, entry.packet) == child.index &&
        !(relay.is_poll_in_modem && entry.frame_id == relay.last_poll->id))
      entry.is_done = contains(frame.acks, entry.frame_id), entry.frame_id = 0;
  sort_queue(relay.down_queue);
  for (auto& packet : frame.packets) enqueue_at_relay(index, packet);
  // A late response must not end the exchange while the repeated poll is still in the modem.
  if (relay.is_poll_in_modem || relay.polled_child < 0 || &relay.children[relay.polled_child] != &child)
    return;
  double airtime_s = compute_airtime_s(frame.size), header_s = compute_airtime_s(option::response_header);
  record_activity(relay, LINK_HEADERS, header_s), record_activity(relay, UP_PAYLOAD, airtime_s - header_s);
  record_activity(relay, TURNAROUND, now_s - relay.last_poll->end_s - airtime_s);
  is_exchange_continuing(*relay.last_poll, frame) ? send_poll(index) : finish_exchange(index);
}

// ---- The child's side of a visit ----

void finish_visit(int index) {
  Relay& relay = relays[index];
  relay.is_visiting = false, relay.visit_due_s += relay.period_s;
  double ready_s = tune_radio(index, relay.frequency, now_s);
  record_activity(relay, VISIT, ready_s - relay.visit_start_s),
      record_work(relay, ready_s - relay.visit_start_s);
  set_relay_timer(index, ready_s, run_schedule);
}

void start_visit(int index) {
  Relay& relay = relays[index];
  relay.is_visiting = true, relay.visit_start_s = now_s;
  tune_radio(index, relays[relay.parent].frequency, now_s);
  set_relay_timer(index, get_visit_deadline_s(relay, relay.visit_due_s) + get_clock_error_s(relay.clock),
                  finish_visit);
}

void receive_poll(int index, const Frame& poll) {
  Relay& relay = relays[index];
  relay.parent_price = poll.price;
  relay.received_polls.push_back(poll.id);
  if (relay.received_polls.size() > 8) relay.received_polls.erase(relay.received_polls.begin());
  for (auto& packet : poll.packets) enqueue_at_relay(index, packet);
  for (auto& entry : relay.up_queue)
    if (entry.frame_id) entry.is_done = entry.frame_id == poll.acks[0], entry.frame_id = 0;
  sort_queue(relay.up_queue);
  if (get_credit_s(index) < compute_airtime_s(option::response_header)) return finish_visit(index);
  Frame& frame = create_frame(RESPONSE, index, relay.parent, poll.frequency, option::response_header);
  int size_max = min<int>(option::response_header + poll.grant_bytes, get_frame_limit(index, NEVER));
  for (auto& entry : relay.up_queue)
    if (int size = entry.packet.size + option::up_header; frame.size + size <= size_max)
      frame.packets.push_back(entry.packet), frame.size += size, entry.frame_id = frame.id;
  frame.acks = relay.received_polls, frame.backlog_bytes = count_queued_bytes(relay.up_queue);
  record_work(relay, 0, compute_airtime_s(frame.size));
  double end_s = transmit_frame(frame);
  if (!is_exchange_continuing(poll, frame)) return finish_visit(index);
  set_relay_timer(index, max(end_s, get_visit_deadline_s(relay, relay.visit_due_s)), finish_visit);
}

// ---- The cell ----

template <typename Value>
vector<Value> take_copies(vector<std::pair<Value, int>>& pending) {
  vector<Value> values;
  for (auto& [value, count] : pending)
    if (values.size() < 24) values.push_back(value), count--;
  std::erase_if(pending, [](auto& item) { return item.second <= 0; });
  return values;
}

double compute_slot_s(int payload_bytes) {
  return compute_airtime_s(option::handheld_header + payload_bytes) + option::guard_s;
}

// A strong handheld does not confirm an answer. The relay retains it and names the handheld in its next
// frames.
void retain_answer(Relay& relay, const Entry& entry) {
  const Packet& packet = entry.packet;
  for (int message : packet.shares.size() ? packet.shares : vector{packet.message}) {
    relay.retained.insert_or_assign(message, std::pair{packet, now_s});
    int handheld = messages[message].sender;
    if (option::notice_copies && !entry.attempt_count && !contains(entry.unconfirmed, handheld))
      relay.notices.push_back({{handheld, relay.sequence + 1, message}, int(option::notice_copies)});
  }
}

bool is_starved(const Relay& relay, double queued_s) {
  return now_s - queued_s > option::starved_periods * relay.period_s;
}

// The time that a cell frame and its granted slots may take. `down_s` is nonzero for an aligned relay.
struct Budget {
  double available_s, down_s, granted_s = 0;
  // Returns the frame size that leaves room for further slots of `slots_s`.
  int get_size_limit(double slots_s) const {
    double duration_s = available_s - granted_s - slots_s;
    if (!down_s) return compute_frame_bytes(duration_s);
    return duration_s < down_s ? 0 : compute_frame_bytes(down_s);
  }
};

void add_grant(Frame& frame, Demand& demand, Budget& budget) {
  double slot_s = compute_slot_s(demand.size);
  if (now_s < demand.retry_s || frame.size + option::grant > budget.get_size_limit(slot_s)) return;
  frame.grants.push_back({demand.handheld, demand.size, false});
  frame.size += option::grant, budget.granted_s += slot_s, demand.attempt_count++, demand.retry_s = NEVER;
}

// A message brings a grant for its proof, and a key one for the first fragment. An empty frame confirms the
// rest.
int get_answer_bytes(const Entry& entry) {
  const Packet& packet = entry.packet;
  const Message& message = messages[packet.message];
  if (packet.kind == KEY && option::key_grant && !entry.attempt_count) return get_fragment_size(message) + 2;
  bool needs_proof = packet.kind == MESSAGE && (!message.is_outsider || packet.fragment);
  return needs_proof ? get_handheld_proof_size(message) + 2 : 0;
}

// Adds the packets for the relay's own cell, and a grant for each confirmation. Returns the packets' bytes.
int add_cell_packets(int index, Frame& frame, Budget& budget) {
  Relay& relay = relays[index];
  int payload_bytes = 0;
  bool is_holding = is_holding_shares(index);
  sort_queue(relay.down_queue);
  for (auto& entry : relay.down_queue) {
    const Packet& packet = entry.packet;
    if (packet.relay != index || (is_holding && packet.shares.size())) continue;
    if (entry.frame_id && now_s < entry.sent_s) continue;
    if (entry.attempt_count >= option::last_hop_attempts) {
      entry.is_done = true, count_event("last_hop_failures");
      continue;
    }
    int answer_bytes = get_answer_bytes(entry), previous_size = frame.size,
        grant_count = entry.unconfirmed.size();
    double slots_s = grant_count * compute_slot_s(answer_bytes);
    int size_max = min(budget.get_size_limit(slots_s), get_frame_limit(index, NEVER));
    // The first packet of an aligned frame may overrun the downward phase.
    if (budget.down_s && size_max > 0 && frame.packets.empty())
      size_max = max(size_max, min(frame.size + packet.size + 12, get_frame_limit(index, NEVER)));
    if (!add_downward_packet(frame, packet, size_max - grant_count)) continue;
    payload_bytes += frame.size - previous_size, entry.is_done = !grant_count;
    if (packet.kind != MESSAGE) retain_answer(relay, entry);
    for (int handheld : entry.unconfirmed) frame.grants.push_back({handheld, answer_bytes, true});
    frame.size += grant_count, budget.granted_s += slots_s, entry.frame_id = frame.id, entry.attempt_count++;
  }
  std::erase_if(relay.down_queue, [](auto& entry) { return entry.is_done; });
  return payload_bytes;
}

// Times the grants from `start_s`, and fills the rest of the window with random access slots until `limit_s`.
void lay_out_window(int index, Frame& frame, double start_s, double limit_s) {
  Relay& relay = relays[index];
  for (Grant& grant : frame.grants) grant.start_s = start_s, start_s += compute_slot_s(grant.size);
  double feedback_s = start_s + get_latency_max_s();
  for (Demand& demand : relay.demands)
    if (demand.retry_s == NEVER) demand.retry_s = feedback_s;
  for (auto& entry : relay.down_queue)
    if (entry.frame_id == frame.id) entry.sent_s = feedback_s;
  bool is_idle = frame.packets.empty() && frame.grants.empty() && frame.acks.empty();
  double end_s = now_s + (is_idle ? option::idle_window_s : option::window_max_s);
  end_s = min(limit_s, max(end_s, start_s + option::window_min_s));
  if (limit_s - end_s < option::window_min_s + 0.6 || is_aligned(index)) end_s = limit_s;
  Window& window = frame.window;
  double utilization = get_utilization(relay);
  window.slot_bytes = utilization > option::small_utilization || is_full(relay) ? option::slot_small
                      : utilization > option::medium_utilization                ? option::slot_medium
                                                                                : option::slot_large;
  window.start_s = start_s, window.slot_s = compute_slot_s(window.slot_bytes);
  window.slot_count = max(0., floor((end_s - start_s) / window.slot_s));
  window.next_frame_s = start_s + window.slot_count * window.slot_s,
  window.congestion = update_congestion(relay);
}

// Sends a cell frame whose window ends by `limit_s`. Emergencies and one starved request get their grants
// first, then come downward packets, then the other grants.
void send_cell_frame(int index, double limit_s) {
  Relay& relay = relays[index];
  Frame& frame = create_frame(CELL, index, -1, relay.frequency, option::cell_header);
  frame.acks = take_copies(relay.acks), frame.notices = take_copies(relay.notices);
  frame.size += option::ack * frame.acks.size() + frame.notices.size() + !frame.notices.empty();
  if (now_s - relay.last_beacon_s > option::beacon_s)
    frame.size += option::beacon, relay.last_beacon_s = now_s;

  // Random access keeps a share of the time that grows with the congestion level.
  double slot_count_min = option::slots_min + option::slots_gain * update_congestion(relay);
  double reserved_s =
      min(slot_count_min * compute_slot_s(option::slot_small), option::reserved_share * (limit_s - now_s));
  double turnaround_s = get_latency_max_s() + TRANSMIT_JITTER_S;
  Budget budget{limit_s - now_s - turnaround_s - reserved_s, is_aligned(index) * option::grid_down_s};
  bool accepts_requests = !is_full(relay);
  std::erase_if(relay.demands, [](auto& demand) { return demand.attempt_count >= option::grant_attempts; });
  for (Demand& demand : relay.demands) {
    bool is_overdue = !demand.attempt_count && is_starved(relay, demand.queued_s) && frame.grants.empty();
    if (demand.is_emergency || (is_overdue && accepts_requests)) add_grant(frame, demand, budget);
  }
  int payload_bytes = add_cell_packets(index, frame, budget);
  for (Demand& demand : relay.demands)
    if (accepts_requests) add_grant(frame, demand, budget);
  double airtime_s = compute_airtime_s(frame.size);
  lay_out_window(index, frame, now_s + max(airtime_s + turnaround_s, budget.down_s + option::guard_s),
                 limit_s);
  frame.price = relay.path_cost + get_price(relay, option::cell_message_s), frame.sequence = ++relay.sequence;

  record_activity(relay, CELL_PAYLOAD, 0.008 * payload_bytes);
  record_activity(relay, CELL_HEADERS, airtime_s - 0.008 * payload_bytes);
  record_activity(relay, TURNAROUND, turnaround_s);
  record_activity(relay, GRANT_SLOTS, budget.granted_s);
  record_activity(relay, ACCESS_UNUSED, frame.window.slot_count * frame.window.slot_s);
  record_work(relay, airtime_s - compute_airtime_s(option::cell_header) + budget.granted_s, airtime_s);
  relay.last_cell_frame_s = now_s;
  transmit_frame(frame);
  set_relay_timer(index, frame.window.next_frame_s, run_schedule);
}

void repeat_answer(int index, const Packet& answer, int handheld) {
  auto& queue = relays[index].down_queue;
  auto entry = std::ranges::find_if(queue, [&](auto& other) {
    return other.packet.get_id() == answer.get_id() && other.packet.relay == index;
  });
  Entry& repeated = entry == queue.end() ? queue.emplace_back(answer, now_s) : *entry;
  if (!contains(repeated.unconfirmed, handheld)) repeated.unconfirmed.push_back(handheld);
  repeated.attempt_count = 1;
  count_event("answers_repeated");
}

void receive_from_handheld(int index, const Frame& frame, double level_db) {
  Relay& relay = relays[index];
  double& mean_level_db = relay.handheld_levels_db.try_emplace(frame.sender, level_db).first->second;
  mean_level_db += (level_db - mean_level_db) * 0.6;
  if (frame.type == ACCESS) {
    update_congestion(relay, option::congestion_gain * (frame.is_retry - option::retry_target));
    double slot_s = compute_slot_s(frame.grant_bytes);
    record_activity(relay, ACCESS_USED, slot_s), record_activity(relay, ACCESS_UNUSED, -slot_s);
    record_work(relay, option::access_cost_s + 0.35 * !frame.packets.empty());
  }
  bool needs_ack = frame.backlog_bytes;
  for (auto& entry : relay.down_queue) {  // Using the grant that came with a packet confirms the packet.
    if (entry.packet.relay != index || !contains(frame.acks, entry.frame_id)) continue;
    std::erase(entry.unconfirmed, frame.sender);
    entry.is_done = entry.unconfirmed.empty();
  }
  std::erase_if(relay.down_queue, [](auto& entry) { return entry.is_done; });
  auto demand = std::ranges::find(relay.demands, frame.sender, &Demand::handheld);
  bool is_served = frame.type == GRANTED && frame.acks.empty();
  if (demand != relay.demands.end() && frame.backlog_bytes && !is_served) {
    demand->size = frame.backlog_bytes, demand->attempt_count = 0, demand->is_emergency = frame.is_emergency;
  } else {
    if (demand != relay.demands.end()) relay.demands.erase(demand);
    if (frame.backlog_bytes)
      relay.demands.push_back({frame.sender, frame.backlog_bytes, 0, frame.is_emergency, 0, now_s});
  }
  for (auto& packet : frame.packets) {
    needs_ack |= packet.kind != PROOF || frame.acks.empty();
    auto retained = relay.retained.find(packet.message);
    if (packet.is_request() && retained != relay.retained.end() && now_s - retained->second.second < 120 &&
        retained->second.first.kind == packet.kind + 1) {
      if (packet.is_inquiry || packet.attempt || now_s - retained->second.second > 2)
        repeat_answer(index, retained->second.first, frame.sender);
      continue;
    }
    if (packet.is_inquiry) continue;
    double& seen_s = relay.seen_s.try_emplace(packet.get_id(), -NEVER).first->second;
    if (packet.kind == UPDATE || now_s - seen_s > 60) seen_s = now_s, enqueue_at_relay(index, packet);
  }
  if (needs_ack) relay.acks.push_back({frame.id, frame.packets.empty() ? 1 : option::ack_copies});
}

// ---- The schedule ----

void run_schedule(int index) {
  Relay& relay = relays[index];
  double departure_s = get_departure_s(relay), due_s = NEVER;
  double cell_min_s = compute_airtime_s(option::cell_header) + get_latency_max_s() + option::window_min_s;
  int next_child = -1;
  for (size_t position = 0; position < relay.children.size(); position++)
    if (relay.children[position].due_s < due_s) due_s = relay.children[next_child = position].due_s;
  bool is_cell_overdue = now_s - relay.last_cell_frame_s > option::cell_gap_periods * relay.period_s;
  if (now_s >= departure_s - 1e-6) return start_visit(index);
  if (now_s - relay.last_forced_s > relay.period_s) {
    for (auto& entry : relay.down_queue)
      is_cell_overdue |=
          entry.packet.relay == index && !entry.attempt_count && is_starved(relay, entry.queued_s);
    for (auto& demand : relay.demands)
      is_cell_overdue |= !demand.attempt_count && is_starved(relay, demand.queued_s);
  }
  if (is_cell_overdue && due_s < now_s + option::forced_window_s)
    relay.last_forced_s = now_s, count_event("forced_windows");
  double limit_s = min(departure_s, is_cell_overdue ? max(due_s, now_s + option::forced_window_s) : due_s);
  bool has_credit = get_credit_s(index) > compute_airtime_s(option::cell_header + 40);
  if (is_aligned(index)) {
    double grid_s = ceil(now_s / option::grid_s - 1e-9) * option::grid_s;
    if (grid_s > now_s + 1e-6 || limit_s < now_s + option::grid_down_s + 1 || !has_credit)
      return set_relay_timer(index, min(departure_s, grid_s > now_s + 1e-6 ? grid_s : now_s + option::grid_s),
                             run_schedule);
    limit_s = min(limit_s, now_s + option::grid_s - option::guard_s);
  }
  if (limit_s - now_s >= cell_min_s && has_credit)
    return send_cell_frame(index, min(limit_s, now_s + relay.period_s + option::window_max_s));
  if (now_s >= due_s - 1e-6)
    return relay.polled_child = next_child, relay.exchange_start_s = now_s, send_poll(index);
  set_relay_timer(index, min({departure_s, due_s, now_s + cell_min_s}), run_schedule);
}

void receive_at_relay(int index, const Frame& frame, double level_db) {
  Relay& relay = relays[index];
  if (frame.sender == relay.parent && frame.type != RESPONSE) {
    add_clock_sample(relay.clock, frame);
    if (!relay.is_visiting) return;
    if (frame.target == index) return receive_poll(index, frame);
    // A cell frame whose window outlasts the visit shows that no poll will follow.
    if (frame.type == CELL &&
        frame.window.next_frame_s + 0.6 > get_visit_deadline_s(relay, relay.visit_due_s))
      finish_visit(index);
  } else if (frame.target == index) {
    frame.type == RESPONSE ? receive_response(index, frame) : receive_from_handheld(index, frame, level_db);
  }
}

// Charges the airtime of a link report and of a plan update. The model does not apply the update.
void send_link_report(int index) {
  enqueue_at_relay(index, {0, CONTROL, true, -1, index, int(option::link_report)});
  enqueue_at_relay(relays[index].root, {0, CONTROL, false, -1, index, int(option::plan)});
  call_at(now_s + option::link_report_s, [=] { send_link_report(index); });
}
