// The link layer's receiving side: acknowledgements, retry triggers and visits.
#pragma once
#include "scan.h"

constexpr double ACK_LIFETIME_S = 90;

// A packet is acknowledged by its frame's id from a node that takes it, by its answer, or by the next hop's
// forwarding it.
bool is_acknowledged(int index, const Entry& entry, const Frame& frame) {
  const Packet& own = entry.packet;
  for (auto [frame_id, next_hop] : entry.attempts)
    if (contains(frame.acks, frame_id) && is_taken_by(frame.sender, own, next_hop)) return true;
  for (auto& [packet, next_hop, is_inquiry] : frame.items) {
    if (is_inquiry || own.kind == UPDATE || packet.message != own.message) continue;
    bool is_answer = own.is_request() && packet.kind == own.kind + 1 && packet.handheld == own.handheld;
    if (is_relay(index) && is_answer && (packet.is_upward || packet.relay == own.relay)) return true;
    if (is_relay(frame.sender) && frame.sender == entry.next_hop && packet.get_id() == own.get_id())
      return true;
  }
  return false;
}

// Returns whether `frame` would carry an acknowledgement for `index`, if its sender owed one.
bool would_carry_ack(int index, const Frame& frame) {
  if (frame.granted == index || frame.requested >= 0) return false;
  bool is_lingering = now_s < nodes[index].linger_end_s && frame.sender == nodes[index].parent;
  if (is_lingering) return frame.visitor == index || frame.visitor < 0;
  return frame.link_frequency == get_link_frequency(frame.sender, index);
}

void process_feedback(int index, const Frame& frame, bool is_addressed) {
  Node& node = nodes[index];
  bool is_visit_lost = false;
  for (auto& entry : node.queue) {
    if (entry->is_done) continue;
    const Packet& packet = entry->packet;
    if (is_acknowledged(index, *entry, frame)) {
      if (is_relay(frame.sender)) node.neighbors[frame.sender].failure_count = 0;
      if (is_relay(entry->next_hop) && packet.epoch == node.epoch) node.is_attached = true;
      entry->attempts.clear();
      entry->sent_s = -1, entry->attempt_count = entry->request_count = 0,
      entry->inquiry_count += entry->is_accepted;
      entry->is_accepted = true;
      entry->is_done = is_relay(index) || !is_relay(frame.sender) || !packet.is_request();
      if (!is_relay(entry->next_hop)) entry->next_hop = frame.sender;
      double timeout_s = option::inquiry_timeout_s + option::inquiry_hop_s * nodes[entry->next_hop].depth;
      entry->due_s = now_s + timeout_s * (1 + 0.3 * draw_uniform());
    } else if (entry->next_hop == frame.sender && entry->sent_s >= 0 && would_carry_ack(index, frame) &&
               (entry->sent_s + option::ack_age_s <= frame.start_s || frame.visitor == index)) {
      entry->sent_s = -1, entry->due_s = min(entry->due_s, now_s + draw_backoff_s(node, *entry));
      is_visit_lost |= frame.sender == node.parent && frame.visitor < 0;
    }
    bool is_retry_due =
        is_relay(index) && is_relay(frame.sender) && entry->next_hop == frame.sender && entry->sent_s < 0;
    if (is_addressed && is_retry_due && entry->due_s < NEVER && frame.visitor < 0) entry->due_s = now_s;
    if (entry->is_accepted && entry->due_s < NEVER && entry->sent_s < 0 &&
        contains(frame.notices, packet.message * 8 + packet.kind + 1)) {
      entry->due_s = min(entry->due_s, now_s + draw_uniform() * option::retry_window_s);
      entry->inquiry_count = 0;
    }
  }
  if (!is_visit_lost || now_s >= node.linger_end_s) return;
  node.linger_end_s = 0;
  if (!option::prompt_window_s || frame.absence_s) return;
  // The parent is at home now, so the child stays and retries.
  node.linger_end_s = now_s + draw_uniform() * option::prompt_window_s, node.has_announced = true;
  for (auto& entry : node.queue)
    if (entry->next_hop == node.parent && entry->due_s < NEVER) entry->due_s = now_s;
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
      bool has_room =
          node.role == GATEWAY || !packet.is_upward || is_inquiry || queued_bytes < option::queue_max;
      if (is_taken && has_room)
        is_accepted = true, accept_at_relay(index, packet, !is_relay(frame.sender), is_inquiry);
    }
  }
  return is_accepted;
}

void update_neighbor(int index, const Frame& frame, double level_db) {
  Node& node = nodes[index];
  Neighbor& neighbor = node.neighbors[frame.sender];
  double gain = 1 - exp(max(-30., (neighbor.heard_s - now_s) / 40));
  neighbor.level_db += gain * (std::clamp(level_db, 0., 31.) - neighbor.level_db);
  neighbor.failure_count *= 1 - gain, neighbor.heard_s = now_s;
  neighbor.interference = frame.interference, neighbor.cost = frame.cost;
  if (is_relay(index) || now_s < node.scan_end_s) return;
  double own = update_congestion(node);
  node.congestion = frame.sender == node.parent ? max(frame.congestion, (own + frame.congestion) / 2)
                                                : max(own, frame.congestion - 0.7);
}

void process_visit(int index, const Frame& frame) {
  Node& node = nodes[index];
  if (frame.visited == index) {
    Neighbor& child = node.neighbors[frame.sender];
    child.visit_end_s = frame.end_s + get_linger_s(frame.sender);
    child.response_due_s = now_s + (node.role == GATEWAY ? option::response_delay_s : 0);
  }
  if (frame.visitor == index && now_s < node.linger_end_s)
    node.linger_end_s = frame.has_more ? frame.end_s + get_linger_s(index) : 0;
}

constexpr double GRANT_MARGIN_S = 0.7;  // A grant's airtime and its latency.

void process_reservation(int index, const Frame& frame) {
  Node& node = nodes[index];
  if (frame.requested == index && node.requester < 0 && now_s >= node.reserved_end_s) {
    node.requester = frame.sender, node.requested_bytes = frame.reserved_bytes;
    node.request_end_s = frame.end_s + option::grant_wait_s - GRANT_MARGIN_S + 0.1 * is_lora();
  } else if (frame.granted == index && frame.sender == node.requested) {
    node.granted_bytes = frame.reserved_bytes;
  } else if (frame.is_reserved && frame.items.size() && frame.items[0].next_hop == index) {
    node.reserved_end_s = 0;
  } else {
    return;
  }
  set_timer(index, now_s);
}

// A node keeps silent during its parent's announced absence, which any later frame of the parent ends.
void process_absence(Node& node, const Frame& frame) {
  if (!frame.absence_s && !node.is_parent_absent) return;
  double end_s = frame.end_s + frame.absence_s + draw_uniform() * option::announce_spread_s;
  node.silence_end_s = frame.absence_s ? end_s : min(node.silence_end_s, end_s);
  node.silence_frequency = frame.frequency, node.is_parent_absent = frame.absence_s;
}

void receive_frame(int index, const Frame& frame, double level_db) {
  Node& node = nodes[index];
  bool is_from_relay = is_relay(frame.sender);
  if (is_from_relay)
    update_neighbor(index, frame, level_db);
  else if (frame.requested == index)
    record_attempt(node, frame.is_retry, 1);
  else if (is_relay(index) && frame.items.size() && is_relay(frame.items[0].next_hop))
    record_attempt(node, frame.is_retry, frame.items[0].next_hop == index ? 1 : 0.5);
  else if (!is_relay(index) && level_db >= option::direct_db)
    handheld_heard_s[index][frame.sender] = now_s,
    handheld_frequencies[index][frame.sender] = frame.frequency;
  if (!has_ready() && node.is_modem_busy) node.ready_estimate_s += frame.end_s - frame.start_s;
  bool is_addressed = frame.visited == index || frame.visitor == index, has_response = frame.visited >= 0;
  has_response |= frame.requested >= 0 && frame.requested != index;
  for (auto& item : frame.items) {
    is_addressed |= item.next_hop == index;
    has_response |= frame.visitor < 0 && (nodes[item.next_hop].role == RELAY || item.packet.kind != PROOF);
  }
  process_feedback(index, frame, is_addressed);
  bool is_accepted = accept_items(index, frame);
  process_visit(index, frame), process_reservation(index, frame);
  if (is_accepted && (is_addressed || is_from_relay)) {
    int copy_count = !is_relay(index) ? 1 : is_from_relay ? option::ack_copies : option::handheld_ack_copies;
    double delay_s = !is_addressed   ? NEVER
                     : is_from_relay ? option::ack_delay_s
                                     : option::handheld_ack_delay_s;
    double due_s = limit_to_window_s(index, frame.sender, now_s + delay_s);
    node.acks.push_back({frame.id, copy_count, frame.sender, -1, due_s, now_s + ACK_LIFETIME_S});
  }
  bool is_solicited = frame.is_solicitation && is_relay(index) && level_db >= frame.solicited_db &&
                      frame.frequency == node.home_frequency;
  if (is_solicited)
    node.acks.push_back({frame.id, 1, frame.sender, frame.frequency, now_s, now_s + option::scan_wait_s});
  double silence_s = is_relay(index) ? option::silence_s : option::handheld_silence_s;
  if (frame.sender == node.parent && frame.frequency == get_listen_frequency(index) && frame.granted != index)
    process_absence(node, frame);
  if (is_addressed) {
    node.gap_end_s = 0;
  } else if (has_response && silence_s) {
    node.silence_end_s =
        max(node.silence_end_s, frame.end_s + silence_s + draw_uniform() * option::silence_spread_s);
    node.silence_frequency = frame.frequency;
  }
  if (node.queue.size() || is_accepted || is_addressed || is_solicited) set_timer(index, now_s);
}
