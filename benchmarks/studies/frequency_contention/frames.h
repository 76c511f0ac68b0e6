// Building a frame, and the timers that start when the modem has sent it.
#pragma once
#include "link.h"

constexpr double DEFAULT_SLOT_S = 0.04;

void submit_frame(shared_ptr<Frame> frame);

double get_timeout_s(int index, const Entry& entry) {
  if (!is_relay(index)) return option::handheld_timeout_s;
  if (entry.next_hop == nodes[index].parent && get_linger_s(index)) return get_linger_s(index);
  if (is_relay(entry.next_hop))
    return has_visits(index, entry.next_hop) ? option::push_timeout_s : option::relay_timeout_s;
  return entry.attempt_count > 1 ? option::last_hop_retry_s : option::last_hop_timeout_s;
}

void handle_modem_ready(const Frame& frame) {
  Node& node = nodes[frame.sender];
  node.is_modem_busy = false, node.last_frame_s = now_s;
  double gap_s = node.role == GATEWAY ? option::gateway_gap_s
                 : node.role == RELAY
                     ? option::relay_gap_s
                     : option::handheld_gap_s + option::loss_gap_s * pow(node.retry_share, 2);
  double urgency = 1;
  if (node.role == HANDHELD)
    for (auto& entry : node.queue)
      if (entry->due_s == NEVER) urgency = min(urgency, get_age_factor(node, *entry));
  if (frame.items.size())
    node.gap_end_s = now_s + (gap_s + 0.3 * get_congestion_window_s(node)) * draw_jitter() * urgency;
  if (frame.is_solicitation) node.scan_end_s = now_s + option::scan_wait_s;
  if (frame.requested >= 0) node.requested = frame.requested, node.grant_end_s = now_s + option::grant_wait_s;
  if (frame.granted >= 0) node.reserved_end_s = now_s + frame.absence_s;
  if (frame.visited >= 0) node.linger_end_s = now_s + get_linger_s(frame.sender);
  if (frame.has_more) {
    Neighbor& child = node.neighbors[frame.visitor];
    child.visit_end_s = now_s + get_linger_s(frame.visitor), child.response_due_s = now_s;
  }
  if (is_relay(frame.sender)) {
    int next_hop = frame.items.size() ? frame.items[0].next_hop : max(frame.visitor, frame.visited);
    if (frame.frequency == node.cell_frequency) node.last_cell_frame_s = now_s;
    if (next_hop >= RELAY_COUNT) {
      node.last_hop_sent_s = now_s, node.leave_s = now_s + option::home_stay_s;
    } else if (next_hop >= 0 && next_hop == node.parent) {
      node.up_due_s =
          now_s + (get_linger_s(frame.sender) ? option::visit_gap_s : option::up_gap_s) * draw_jitter();
    } else if (next_hop >= 0) {
      node.neighbors[next_hop].last_sent_s = now_s;
    }
  }
  for (auto& entry : node.queue)
    if (entry->due_s == NEVER) {
      entry->sent_s = now_s;
      entry->due_s = now_s + get_timeout_s(frame.sender, *entry) + draw_backoff_s(node, *entry);
    }
  set_timer(frame.sender, now_s);
}

void wait_for_ready_estimate(shared_ptr<Frame> frame) {
  double ready_s = nodes[frame->sender].ready_estimate_s;
  now_s < ready_s ? call_at(ready_s, [=] { wait_for_ready_estimate(frame); }) : handle_modem_ready(*frame);
}

// Returns whether `packet` is a coordinator's BLS proof.
bool is_share(const Packet& packet) {
  return packet.kind == PROOF && !packet.is_upward &&
         nodes[messages[packet.message].recipient].role == COORDINATOR;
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
  for (auto& item : frame.items)
    if (are_merged(frame.sender, item.packet, packet))
      return nodes[frame.sender].role == GATEWAY ? option::share : 0;
  return packet.size + option::down_header + option::share * (packet.share_count - 1);
}

// Returns how often a handheld tries `recipient` without a relay, which depends on having heard it.
int count_direct_attempts(int index, int recipient) {
  double heard_s = handheld_heard_s[index][recipient];
  bool is_heard = heard_s > 0 && now_s - heard_s < option::direct_memory_s &&
                  handheld_frequencies[index][recipient] == get_link_frequency(index, recipient);
  return is_heard ? option::direct_attempts : option::blind_attempts;
}

int select_first_hop(int index, Entry& entry) {
  const Message& message = messages[entry.packet.message];
  if (entry.is_accepted && (entry.attempt_count >= 2 || entry.inquiry_count >= 3))
    entry.is_accepted = false, entry.inquiry_count = 0;
  if (entry.is_accepted) return entry.next_hop;
  if (entry.packet.is_direct) return message.sender;
  bool is_direct = entry.packet.kind == MESSAGE && nodes[message.recipient].role == HANDHELD &&
                   entry.attempt_count < count_direct_attempts(index, message.recipient);
  return is_direct ? message.recipient : select_relay(nodes[index]);
}

// Adds the due packets for `target`, up to payload_max bytes. A relay's frame can serve several handhelds.
// Only the first packet may exceed the limit, and only if !is_strict. Returns whether a due packet was left.
bool add_packets(int index, Frame& frame, int target, int payload_max, bool is_strict) {
  Node& node = nodes[index];
  int payload_bytes = 0;
  bool has_more = false;
  for (auto& entry : node.queue) {
    if (entry->due_s > now_s) continue;
    int next_hop = is_relay(index) ? entry->next_hop : select_first_hop(index, *entry);
    if (next_hop != target && !(is_relay(index) && !is_relay(min(next_hop, target)))) continue;
    int size = measure_item_bytes(frame, *entry);
    if (size && payload_bytes + size > payload_max && (is_strict || frame.items.size())) {
      has_more = true;
      continue;
    }
    payload_bytes += size, frame.is_retry |= entry->attempt_count++ > 0;
    entry->next_hop = next_hop, entry->due_s = NEVER, entry->sent_s = -1;
    entry->attempts.push_back({frame.id, next_hop});
    if (!is_relay(index)) entry->packet.epoch = node.epoch;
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
  return has_more;
}

int get_ack_frequency(int index, const PendingAck& ack) {
  return ack.frequency >= 0 ? ack.frequency : get_link_frequency(index, ack.target);
}

// Returns a frame with the acknowledgements and notices whose targets listen on `frequency`.
shared_ptr<Frame> create_frame(int index, int frequency, int visitor = -1, bool has_acks = true) {
  static long frame_count;
  Node& node = nodes[index];
  auto frame = std::make_shared<Frame>(++frame_count, index, 0, frequency);
  for (auto& ack : node.acks)
    if (has_acks && (ack.target == visitor || get_ack_frequency(index, ack) == frequency))
      frame->acks.push_back(ack.frame_id), ack.copy_count--, ack.due_s = NEVER;
  std::erase_if(node.acks, [](auto& ack) { return ack.copy_count <= 0; });
  if (frequency == node.cell_frequency)
    for (auto& [id, copy_count] : node.notices) frame->notices.push_back(id), copy_count--;
  std::erase_if(node.notices, [](auto& notice) { return notice.second <= 0; });
  frame->size = (is_relay(index) ? option::relay_header : option::handheld_header) +
                option::ack * frame->acks.size() + frame->notices.size();
  frame->visitor = visitor, frame->link_frequency = frequency;
  frame->persistence = is_relay(index) ? option::persistence : option::handheld_persistence;
  frame->slot_s = is_relay(index) ? DEFAULT_SLOT_S : option::handheld_slot_s;
  return frame;
}

// Returns the room for packets, which on LoRa ends at 254 bytes with a beacon.
int limit_payload(const Frame& frame, double payload_max) {
  return min(payload_max, (is_lora() ? 234 : 480) - option::beacon - frame.size);
}

void send_frame(shared_ptr<Frame> frame, bool is_beacon = false) {
  int index = frame->sender;
  Node& node = nodes[index];
  if (frame->items.size()) {
    int next_hop = frame->items[0].next_hop;
    node.retry_share =
        0.75 * node.retry_share * exp((node.last_frame_s - now_s) / 120) + 0.25 * frame->is_retry;
    if (is_relay(next_hop) && is_relay(index)) record_attempt(node, frame->is_retry, 0.6);
    if (is_relay(next_hop) && !is_relay(index)) node.neighbors[next_hop].failure_count++;
  }
  bool is_timed = frame->is_reserved || frame->granted >= 0 || frame->requested >= 0;
  is_beacon |= !is_timed && frame->frequency == node.cell_frequency &&
               now_s - node.last_beacon_s > option::busy_beacon_s;
  if (is_relay(index) && is_beacon) frame->size += option::beacon, node.last_beacon_s = now_s;
  frame->congestion = update_congestion(node), frame->interference = node.interference,
  frame->cost = node.cost;
  node.is_modem_busy = true;
  tune_modem(index, frame->frequency);
  submit_frame(frame);
  if (!has_ready()) wait_for_ready_estimate(frame);
}

void fill_frame(Frame& frame, int target, double payload_max) {
  int index = frame.sender;
  add_packets(index, frame, target, limit_payload(frame, payload_max), false);
  if (!is_relay(index) || target != nodes[index].parent) return;
  if (!frame.is_reserved) frame.persistence = option::up_persistence, frame.slot_s = option::up_slot_s;
  if (get_linger_s(index)) frame.visited = target;
}
