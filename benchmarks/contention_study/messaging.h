// Messages, their answers, and forwarding.
#pragma once
#include "congestion.h"
#include "routing.h"

void handle_timer(int index);

void set_timer(int index, double due_s) {
  due_s = max(due_s, now_s);
  if (due_s >= nodes[index].timer_s) return;
  nodes[index].timer_s = due_s;
  call_at(due_s, [=] {
    if (nodes[index].timer_s == due_s) nodes[index].timer_s = NEVER, handle_timer(index);
  });
}

// Returns whether `packet` is a coordinator's BLS proof.
bool is_share(const Packet& packet) {
  return packet.kind == PROOF && !packet.is_upward &&
         nodes[messages[packet.message].recipient].role == COORDINATOR;
}

void hold_proof(Node& gateway, Entry& entry) {
  auto count = std::ranges::count_if(gateway.queue, [&](auto& other) {
    return !other->is_done && !other->attempt_count && other->packet.kind == PROOF &&
           other->packet.relay == entry.packet.relay;
  });
  if (count < option::hold_count && !messages[entry.packet.message].is_emergency)
    entry.hold_end_s = now_s + option::hold_s + option::level_hold_s * update_congestion(gateway);
}

void enqueue_packet(int index, Packet packet) {
  Node& node = nodes[index];
  for (auto& entry : node.queue)
    if (!entry->is_done && entry->packet.get_id() == packet.get_id() &&
        entry->packet.handheld == packet.handheld && entry->packet.relay == packet.relay)
      return;
  auto entry = node.queue.emplace_back(std::make_shared<Entry>(packet, now_s));
  if (is_relay(index))
    entry->next_hop = find_next_hop(index, packet);
  else if (packet.kind != PROOF && !messages[packet.message].is_emergency)
    entry->due_s = now_s + draw_uniform() * get_congestion_window_s(node) / 3;
  if (node.role == GATEWAY && is_share(packet) && packet.relay != index) hold_proof(node, *entry);
  set_timer(index, now_s);
}

void send_downward(int message, Kind kind, int handheld, int size, int fragment = 0) {
  int relay = nodes[handheld].last_relay;
  enqueue_packet(nodes[relay].root, {message, kind, false, handheld, relay, size, fragment});
}

bool add_fragment(const Packet& packet) {
  Message& message = messages[packet.message];
  return (message.fragment_mask |= 1 << packet.fragment) == (message.is_outsider ? 3 : 1);
}

void send_message(int index, bool starts_timer = true) {
  const Message& message = messages[index];
  bool is_upward = nodes[message.sender].role == HANDHELD;
  if (message.proven_s < NEVER) return;
  if (is_upward && message.is_outsider && !message.has_key)
    return enqueue_packet(message.sender, {index, LOOKUP, true, message.sender, -1, 17});
  int size = message.is_outsider  ? option::outsider / 2 + 2
             : message.text_bytes ? message.text_bytes + option::text_header
                                  : option::position;
  for (int fragment = 0; fragment <= message.is_outsider; fragment++)
    if (is_upward)
      enqueue_packet(message.sender, {index, MESSAGE, true, message.sender, -1, size, fragment});
    else
      send_downward(index, MESSAGE, message.recipient, size, fragment);
  if (starts_timer && !is_upward && now_s < message.sent_s + 900)
    call_at(now_s + option::sender_timeout_s, [=] { send_message(index); });
}

void forward_to_backbone(Packet packet) {
  Node& handheld = nodes[packet.handheld];
  if (handheld.last_relay != packet.relay) {
    handheld.last_relay = packet.relay;
    for (int index : handheld.inbound_messages)
      if (nodes[messages[index].sender].role != HANDHELD && index != packet.message &&
          now_s - messages[index].sent_s > 20)
        send_message(index, false);
  }
  if (packet.kind == UPDATE) return;
  call_at(now_s + BACKBONE_ROUND_TRIP_S, [=] {
    Message& message = messages[packet.message];
    if (packet.kind == LOOKUP)
      send_downward(packet.message, KEY, message.sender, 66);
    else if (packet.kind == PROOF && nodes[message.sender].role == HANDHELD)
      send_downward(packet.message, PROOF, message.sender, packet.size);
    else if (packet.kind == PROOF)
      message.proven_s = min(message.proven_s, now_s);
    else if (nodes[message.recipient].role == HANDHELD)
      send_downward(packet.message, MESSAGE, message.recipient, packet.size);
    else if (add_fragment(packet))
      send_downward(packet.message, PROOF, message.sender, message.is_outsider ? 70 : option::signature);
  });
}

void accept_at_handheld(int index, const Packet& packet, bool is_direct) {
  Message& message = messages[packet.message];
  if (packet.kind == MESSAGE) {
    int size = message.is_outsider ? 70 : option::handheld_proof;
    if (add_fragment(packet))
      enqueue_packet(index, {packet.message, PROOF, true, index, -1, size, 0, is_direct});
    return;
  }
  for (auto& entry : nodes[index].queue)
    entry->is_done |=
        entry->packet.message == packet.message && (packet.kind == PROOF || entry->packet.kind == LOOKUP);
  if (packet.kind == PROOF)
    message.proven_s = min(message.proven_s, now_s);
  else if (!message.has_key)
    message.has_key = true, send_message(packet.message);
}

void accept_at_relay(int index, const Packet& packet, bool is_first_hop, bool is_inquiry) {
  Node& node = nodes[index];
  if (is_first_hop && packet.is_request() && node.retained.contains(packet.message)) {
    auto& [answer, sent_s] = node.retained.at(packet.message);
    if (now_s - sent_s < 120 && answer.kind == packet.kind + 1) return enqueue_packet(index, answer);
  }
  if (is_inquiry) return;
  bool leaves_radio = packet.is_upward && node.role == GATEWAY;
  if (packet.kind != UPDATE) {
    auto [record, is_new] = (leaves_radio ? backbone_seen_s : node.seen_s)
                                .try_emplace(packet.get_id() * RELAY_COUNT + packet.relay, now_s);
    if (!is_new && now_s - record->second < option::duplicate_s) return;
    record->second = now_s;
  }
  leaves_radio ? forward_to_backbone(packet) : enqueue_packet(index, packet);
}

// Each handheld reports now and then, and when its relay has faded and another is clearly better.
void check_location(int index) {
  Node& node = nodes[index];
  bool has_moved = node.queue.empty() && estimate_level_db(node.neighbors[node.parent]) < 0 &&
                   estimate_level_db(node.neighbors[select_relay(node)]) > 4;
  if (has_moved || draw_uniform() < 60 / option::report_s)
    enqueue_packet(index, {0, UPDATE, true, index, -1, has_moved ? 0 : 10});
  call_at(now_s + 60, [=] { check_location(index); });
}
