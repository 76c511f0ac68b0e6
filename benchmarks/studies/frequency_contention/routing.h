// Distributed relay trees, and a handheld's selection of a relay.
#pragma once
#include "state.h"

double compute_link_cost(double margin_db, double weak_cost, double scale_db) {
  return 1 + weak_cost * exp(-margin_db / scale_db) + 25 * exp(-margin_db / 1.5);
}

bool is_on_cell_frequency(const Node& handheld, int relay) {
  return handheld.parent < 0 || nodes[relay].cell_frequency == nodes[handheld.parent].cell_frequency;
}

// Silence lowers the estimate only while the handheld is on the relay's frequency. Age lowers the others.
double estimate_level_db(const Node& handheld, int relay) {
  const Neighbor& neighbor = handheld.neighbors[relay];
  if (!is_multifrequency())
    return neighbor.level_db - 0.05 * max(0., now_s - neighbor.heard_s - 2 * option::beacon_s);
  if (!is_on_cell_frequency(handheld, relay))
    return neighbor.level_db - option::stale_db * min(1., (now_s - neighbor.heard_s) / 600);
  double silence_s = now_s - max(neighbor.heard_s, handheld.attached_s);
  return neighbor.level_db - min(30., 0.2 * max(0., silence_s - 1.2 * option::beacon_s));
}

int select_relay(const Node& handheld) {
  std::pair best{NEVER, handheld.parent};
  bool awaits_proof =
      std::ranges::any_of(handheld.queue, [](auto& e) { return e->is_accepted && !e->is_done; });
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    const Neighbor& neighbor = handheld.neighbors[relay];
    if (now_s - neighbor.heard_s > (is_multifrequency() ? 7200 : 400)) continue;
    double cost =
        neighbor.cost + compute_link_cost(estimate_level_db(handheld, relay), option::handheld_weak_cost,
                                          option::handheld_weak_scale_db);
    cost += option::failure_cost * pow(neighbor.failure_count, 2) -
            option::hysteresis * (relay == handheld.parent);
    cost += option::interference_cost * neighbor.interference * exp(-neighbor.level_db / 10);
    if (!is_on_cell_frequency(handheld, relay)) cost += option::switch_cost * (awaits_proof ? 4 : 1);
    best = min(best, {cost, relay});
  }
  return best.second;
}

double compute_excess_etx(int receiver, int sender) {
  const Neighbor& neighbor = nodes[receiver].neighbors[sender];
  return (neighbor.frame_count + 5) / (neighbor.received_count + 5) - 1;
}

// Returns the mean margin between two linked relays, with a measurement error of 1 dB.
double get_measured_margin_db(int a, int b) { return margins_db[a][b] + normal_table[a * RELAY_COUNT + b]; }

// Uses each link's measured margin, and its measured reception in both directions.
void build_trees(const vector<double>& root_costs) {
  for (int index = 0; index < RELAY_COUNT; index++) {
    Node& node = nodes[index];
    node.parent = -1, node.depth = 0, node.root = index;
    node.cost = node.role == GATEWAY ? root_costs[index] : NEVER;
  }
  for (int pass = 0; pass < 20; pass++)
    for (int index = 0; index < RELAY_COUNT; index++)
      for (int peer = 0; peer < RELAY_COUNT; peer++) {
        Node& node = nodes[index];
        if (node.role != RELAY || margins_db[index][peer] < 0) continue;
        double cost = nodes[peer].cost + compute_link_cost(get_measured_margin_db(index, peer),
                                                           option::weak_cost, option::weak_scale_db);
        cost += option::etx_cost * (compute_excess_etx(index, peer) + compute_excess_etx(peer, index));
        if (cost <= node.cost)
          node.cost = cost, node.parent = peer, node.root = nodes[peer].root,
          node.depth = nodes[peer].depth + 1;
      }
}

int find_next_hop(int relay, const Packet& packet) {
  if (packet.is_upward) return nodes[relay].parent;
  if (packet.relay == relay) return packet.handheld;
  int child = packet.relay;
  while (nodes[child].parent != relay && nodes[child].parent >= 0) child = nodes[child].parent;
  return child;
}

// Returns whether `relay` takes `packet` from a frame that is addressed to the relay `next_hop`.
bool is_taken_by(int relay, const Packet& packet, int next_hop) {
  if (relay == next_hop) return true;
  if (!option::overhearing || !is_relay(relay) || !is_relay(next_hop)) return false;
  if (!packet.is_upward) return packet.relay == relay;
  return nodes[next_hop].root == relay || nodes[next_hop].parent == relay ||
         (option::overhearing == 2 && nodes[relay].role == GATEWAY);
}
