// The link layer: frames, acknowledgements, retries and pacing.
#pragma once
#include "messaging.h"

// A packet is acknowledged by its frame's id from a node that takes it, by its answer, or by the next hop's
// forwarding it.
bool is_acknowledged(int index, const Entry& entry, const Frame& frame) {
  const Packet& own = entry.packet;
  for (auto [frame_id, next_hop] : entry.attempts)
    if (contains(frame.acks, frame_id) && is_taken_by(frame.sender, own, next_hop)) return true;
  if (!option::implicit_ack) return false;
  for (auto& [packet, next_hop, is_inquiry] : frame.items) {
    if (is_inquiry || own.kind == UPDATE || packet.message != own.message) continue;
    bool is_answer = own.is_request() && packet.kind == own.kind + 1 && packet.handheld == own.handheld;
    if (is_relay(index) && is_answer && (packet.is_upward || packet.relay == own.relay)) return true;
    if (is_relay(frame.sender) && frame.sender == entry.next_hop && packet.get_id() == own.get_id())
      return true;
  }
  return false;
}

void process_feedback(int index, const Frame& frame, bool is_addressed) {
  Node& node = nodes[index];
  for (auto& entry : node.queue) {
    if (entry->is_done) continue;
    const Packet& packet = entry->packet;
    if (is_acknowledged(index, *entry, frame)) {
      if (is_relay(frame.sender)) node.neighbors[frame.sender].failure_count = 0;
      entry->attempts.clear();
      entry->sent_s = -1, entry->attempt_count = 0, entry->inquiry_count += entry->is_accepted,
      entry->is_accepted = true;
      entry->is_done = is_relay(index) || !is_relay(frame.sender) || !packet.is_request();
      if (!is_relay(entry->next_hop)) entry->next_hop = frame.sender;
      entry->due_s =
          now_s + option::inquiry_timeout_s * (1 + nodes[entry->next_hop].depth) * (1 + 0.3 * draw_uniform());
    } else if (option::retry_on_missing_ack && entry->next_hop == frame.sender && entry->sent_s >= 0 &&
               entry->sent_s + option::ack_age_s <= frame.start_s) {
      entry->sent_s = -1, entry->due_s = min(entry->due_s, now_s + draw_backoff_s(node, *entry));
    }
    bool is_retry_due =
        is_relay(index) && is_relay(frame.sender) && entry->next_hop == frame.sender && entry->sent_s < 0;
    if (option::retry_when_addressed && is_addressed && is_retry_due && entry->due_s < NEVER)
      entry->due_s = now_s;
    if (entry->is_accepted && entry->due_s < NEVER && entry->sent_s < 0 &&
        contains(frame.notices, packet.message * 8 + packet.kind + 1))
      entry->due_s = min(entry->due_s, now_s + draw_uniform() * option::retry_window_s),
      entry->inquiry_count = 0;
  }
}

// Returns whether to acknowledge the frame.
bool accept_items(int index, const Frame& frame) {
  Node& node = nodes[index];
  bool is_accepted = false;
  int queued_bytes = 0;
  for (auto& entry : node.queue) queued_bytes += entry->packet.size * !entry->is_done;
  for (auto [packet, next_hop, is_inquiry] : frame.items) {
    if (!is_relay(index)) {
      if (next_hop == index || (option::overhearing && !packet.is_upward && packet.handheld == index))
        accept_at_handheld(index, packet, !is_relay(frame.sender));
      is_accepted |= next_hop == index && packet.kind == MESSAGE && is_relay(frame.sender);
    } else if (is_relay(next_hop)) {
      if (!is_relay(frame.sender)) packet.relay = next_hop;
      bool is_taken = is_inquiry ? next_hop == index : is_taken_by(index, packet, next_hop);
      bool is_standby = option::standby_s && !is_taken && !is_inquiry && packet.is_upward && frame.is_retry && node.role == RELAY && packet.kind != UPDATE &&
          nodes[frame.sender].parent != index && node.parent != frame.sender && nodes[frame.sender].role == HANDHELD && node.cost < nodes[next_hop].cost + option::standby_cost;
      if (is_standby && !node.seen_s.contains(packet.get_id() * RELAY_COUNT + packet.relay)) {
        node.seen_s[packet.get_id() * RELAY_COUNT + packet.relay] = now_s;
        auto entry = node.queue.emplace_back(std::make_shared<Entry>(packet, now_s, now_s + option::standby_s));
        entry->next_hop = node.parent, entry->attempts.push_back({frame.id, next_hop});
      }
      bool has_room =
          node.role == GATEWAY || !packet.is_upward || is_inquiry || queued_bytes < option::queue_max;
      if (is_taken && has_room)
        is_accepted = true, accept_at_relay(index, packet, !is_relay(frame.sender), is_inquiry);
    }
  }
  return is_accepted;
}

void receive_frame(int index, const Frame& frame, double level_db) {
  Node& node = nodes[index];
  if (is_relay(frame.sender)) {
    Neighbor& neighbor = node.neighbors[frame.sender];
    double gain = 1 - exp((neighbor.heard_s - now_s) / 40);
    neighbor.level_db += gain * (std::clamp(level_db, 0., 31.) - neighbor.level_db);
    if (is_modem(PLAIN)) neighbor.level_db = infer_margin_db(neighbor);
    neighbor.failure_count *= 1 - gain, neighbor.heard_s = now_s, neighbor.interference = frame.interference;
    double own = update_congestion(node);
    if (!is_relay(index))
      node.congestion = frame.sender == node.parent ? max(frame.congestion, (own + frame.congestion) / 2)
                                                    : max(own, frame.congestion - 0.7);
  } else if (is_relay(index) && frame.items.size() && is_relay(frame.items[0].next_hop)) {
    record_attempt(node, frame.is_retry, frame.items[0].next_hop == index ? 1 : 0.5);
  }
  if (!has_ready() && node.is_modem_busy) node.ready_estimate_s += frame.end_s - frame.start_s;
  bool is_addressed = false, has_response = false;
  for (auto& item : frame.items)
    is_addressed |= item.next_hop == index,
        has_response |= nodes[item.next_hop].role == RELAY || item.packet.kind != PROOF;
  process_feedback(index, frame, is_addressed);
  bool is_accepted = accept_items(index, frame), is_from_relay = is_relay(frame.sender);
  if (is_accepted && (is_addressed || is_from_relay))
    node.acks.push_back({frame.id, !is_relay(index) ? 1
                                   : is_from_relay  ? option::ack_copies
                                                    : option::handheld_ack_copies});
  if (is_accepted && option::omit_implied_ack) node.acknowledged_items[frame.id] = frame.items;
  if (is_accepted && is_addressed)
    node.ack_due_s =
        min(node.ack_due_s, now_s + (is_from_relay ? option::ack_delay_s : option::handheld_ack_delay_s));
  double silence_s = is_relay(index) ? option::silence_s : option::handheld_silence_s;
  if (is_addressed)
    node.gap_end_s = 0;
  else if (has_response && silence_s)
    node.silence_end_s =
        max(node.silence_end_s, frame.end_s + silence_s + draw_uniform() * option::silence_spread_s);
  if (node.queue.size() || is_accepted) set_timer(index, now_s);
}

double get_timeout_s(int index, const Entry& entry) {
  if (!is_relay(index)) return option::handheld_timeout_s;
  if (is_relay(entry.next_hop)) return option::relay_timeout_s;
  return entry.attempt_count > 1 ? option::last_hop_retry_s : option::last_hop_timeout_s;
}

void handle_modem_ready(const Frame& frame) {
  Node& node = nodes[frame.sender];
  node.is_modem_busy = false, node.last_frame_s = now_s;
  double gap_s = node.role == GATEWAY ? option::gateway_gap_s
                 : node.role == RELAY
                     ? option::relay_gap_s
                     : option::handheld_gap_s + option::loss_gap_s * pow(node.retry_share, 2);
  if (frame.items.size())
    node.gap_end_s = now_s + (gap_s + 0.3 * get_congestion_window_s(node)) * (0.7 + 0.6 * draw_uniform());
  for (auto& entry : node.queue)
    if (entry->due_s == NEVER)
      entry->sent_s = now_s,
      entry->due_s = now_s + get_timeout_s(frame.sender, *entry) + draw_backoff_s(node, *entry);
  set_timer(frame.sender, now_s);
}

void wait_for_ready_estimate(shared_ptr<Frame> frame) {
  double ready_s = nodes[frame->sender].ready_estimate_s;
  now_s < ready_s ? call_at(ready_s, [=] { wait_for_ready_estimate(frame); }) : handle_modem_ready(*frame);
}

// A gateway merges coordinators' proofs for one cell, and relays forward each aggregate whole.
bool are_merged(int index, const Packet& a, const Packet& b) {
  return is_share(a) && is_share(b) &&
         (nodes[index].role == GATEWAY ? a.relay == b.relay : a.aggregate_id == b.aggregate_id);
}

void label_aggregates(Frame& frame) {
  for (auto& item : frame.items) {
    item.packet.aggregate_id = frame.id * RELAY_COUNT + item.packet.relay;
    item.packet.share_count = std::ranges::count_if(
        frame.items, [&](auto& other) { return are_merged(frame.sender, item.packet, other.packet); });
  }
}

int measure_item_bytes(const Frame& frame, const Entry& entry) {
  const Packet& packet = entry.packet;
  if (!is_relay(frame.sender)) return entry.is_accepted ? 3 : packet.size + 2;
  if (packet.is_upward) return packet.size + option::up_header;
  if (!is_share(packet)) return packet.size + option::down_header;
  int share_bytes = is_relay(entry.next_hop) ? option::relay_share : option::share;
  for (auto& item : frame.items)
    if (are_merged(frame.sender, item.packet, packet))
      return nodes[frame.sender].role == GATEWAY ? share_bytes : 0;
  return packet.size + option::down_header + share_bytes * (packet.share_count - 1);
}

// Returns the payload limit of `frame` with a packet for `next_hop`.
int get_payload_limit(const Frame& frame, int next_hop) {
  int limit = option::payload_max;
  for (auto& item : frame.items) {
    if (item.next_hop == next_hop) continue;
    if (!is_relay(frame.sender) || (option::one_relay_hop && is_relay(max(item.next_hop, next_hop)))) return 0;
    if (is_relay(min(item.next_hop, next_hop))) limit = option::mixed_payload_max;
  }
  return limit;
}

// Returns how often a handheld tries `recipient` without a relay, which depends on having heard it.
int count_direct_attempts(int index, int recipient) {
  bool is_heard = margins_db[index][recipient] >= option::direct_db && now_s - nodes[recipient].last_frame_s < option::direct_memory_s;
  return is_heard ? option::direct_attempts : option::blind_attempts;
}

int select_first_hop(int index, Entry& entry) {
  const Message& message = messages[entry.packet.message];
  if (entry.is_accepted && (entry.attempt_count >= 2 || entry.inquiry_count >= 3))
    entry.is_accepted = false, entry.inquiry_count = 0;
  if (entry.is_accepted) return entry.next_hop;
  if (entry.packet.is_direct) return message.sender;
  bool is_direct = entry.packet.kind == MESSAGE && nodes[message.recipient].role == HANDHELD && entry.attempt_count < count_direct_attempts(index, message.recipient);
  return is_direct ? message.recipient : select_relay(nodes[index]);
}

void add_packets(int index, Frame& frame) {
  Node& node = nodes[index];
  std::ranges::stable_sort(node.queue, {}, [](auto& entry) {
    const Packet& packet = entry->packet;
    return std::tuple{entry->hold_end_s > now_s, !messages[packet.message].is_emergency,
                      option::answers_first && packet.is_request()};
  });
  int payload_bytes = 0;
  for (auto& entry : node.queue) {
    bool is_held =
        entry->hold_end_s > now_s && (frame.items.empty() || frame.items[0].next_hop != entry->next_hop);
    if (entry->due_s > now_s || is_held) continue;
    int next_hop = is_relay(index) ? entry->next_hop : select_first_hop(index, *entry);
    int size = measure_item_bytes(frame, *entry);
    if (size && frame.items.size() && payload_bytes + size > get_payload_limit(frame, next_hop)) continue;
    payload_bytes += size, frame.is_retry |= entry->attempt_count++ > 0;
    entry->next_hop = next_hop, entry->due_s = NEVER, entry->sent_s = -1;
    entry->attempts.push_back({frame.id, next_hop});
    frame.items.push_back({entry->packet, next_hop, entry->is_accepted});
    // An answer's last hop has no acknowledgement. The relay retains it and names it in its next frames.
    entry->is_done = !is_relay(next_hop) && entry->packet.kind != MESSAGE;
    if (entry->is_done && is_relay(index)) {
      node.retained.insert_or_assign(entry->packet.message, std::pair{entry->packet, now_s});
      node.notices.push_back({entry->packet.message * 8 + entry->packet.kind, option::notice_copies});
    }
  }
  frame.size += payload_bytes;
  if (node.role == GATEWAY) label_aggregates(frame);
}

vector<long> take_copies(vector<std::pair<long, int>>& pending) {
  vector<long> ids;
  for (auto& [id, count] : pending) ids.push_back(id), count--;
  std::erase_if(pending, [](auto& item) { return item.second <= 0; });
  return ids;
}

void submit_frame(shared_ptr<Frame> frame);

void handle_timer(int index) {
  static long frame_count;
  Node& node = nodes[index];
  if (node.is_modem_busy) return;
  std::erase_if(node.queue, [&](auto& entry) {
    bool is_unreachable = is_relay(index) && !is_relay(entry->next_hop) && entry->attempt_count >= 8;
    return entry->is_done || is_unreachable || now_s - entry->queued_s > (is_relay(index) ? 150 : 900);
  });
  double due_s = NEVER,
         beacon_due_s =
             is_relay(index)
                 ? node.last_frame_s + option::beacon_s * (0.9 + 0.2 * fmod(fabs(node.last_frame_s) * 97, 1))
                 : NEVER;
  for (auto& entry : node.queue) due_s = min(due_s, max(entry->due_s, entry->hold_end_s));
  due_s = max(min({max(due_s, node.gap_end_s), node.ack_due_s, beacon_due_s}), node.silence_end_s);
  if (due_s > now_s) return set_timer(index, due_s);

  auto frame = std::make_shared<Frame>(++frame_count, index);
  frame->acks = take_copies(node.acks), frame->notices = take_copies(node.notices);
  frame->size = (is_relay(index) ? option::relay_header : option::handheld_header) +
                option::ack * frame->acks.size() + frame->notices.size();
  add_packets(index, *frame);
  if (option::omit_implied_ack)
    frame->size -= option::ack * std::erase_if(frame->acks, [&](long id) {
      return std::ranges::all_of(node.acknowledged_items[id], [&](auto& item) {
        Entry entry{item.packet};
        entry.next_hop = item.next_hop;
        if (!is_relay(frame->sender) && !item.packet.is_request()) return false;
        if (item.packet.is_upward && item.packet.relay < 0) entry.packet.relay = item.next_hop;
        return !item.is_inquiry && is_acknowledged(0, entry, *frame);
      });
    });
  if (frame->items.size()) {
    int next_hop = frame->items[0].next_hop;
    node.retry_share =
        0.75 * node.retry_share * exp((node.last_frame_s - now_s) / 120) + 0.25 * frame->is_retry;
    if (is_relay(next_hop) && is_relay(index)) record_attempt(node, frame->is_retry, 0.6);
    if (is_relay(next_hop) && !is_relay(index))
      node.parent = next_hop, node.neighbors[next_hop].failure_count++;
  }
  bool is_beacon_due =
      (frame->items.empty() && node.ack_due_s == NEVER) || now_s - node.last_beacon_s > option::busy_beacon_s;
  if (is_relay(index) && is_beacon_due) frame->size += option::beacon, node.last_beacon_s = now_s;
  frame->congestion = update_congestion(node), frame->interference = node.interference;
  bool has_new_notice = node.notices.size() && node.notices.back().second == option::notice_copies;
  node.ack_due_s = has_new_notice ? now_s + option::notice_delay_s : NEVER, node.is_modem_busy = true;
  submit_frame(frame);
  if (!has_ready()) wait_for_ready_estimate(frame);
}
