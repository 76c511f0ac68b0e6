// Which frequency a node listens on, and on which frequency and when it can reach a next hop.
#pragma once
#include "audit.h"

constexpr double PHASE_GUARD_S = 0.15;  // For the error of mesh time.

void tune_modem(int index, int frequency) {
  Node& node = nodes[index];
  if (node.frequency == frequency) return;
  double start_s = max(now_s, node.transmit_end_s);
  node.frequency = frequency, node.tuned_s = start_s + option::retune_s;
  if (is_logging()) tuning_logs[index].push_back({start_s, frequency});
}

// Returns whether `child` is a relay whose home frequency differs from its parent's.
bool crosses_frequency(int child) {
  const Node& node = nodes[child];
  return is_relay(child) && node.parent >= 0 && node.home_frequency != nodes[node.parent].home_frequency;
}

// Returns how long `child` waits on its parent's frequency for the response to an upward frame.
double get_linger_s(int child) {
  if (!is_design(RECEIVER) || !crosses_frequency(child)) return 0;
  return nodes[child].depth == 1 ? option::linger_s : option::relay_linger_s;
}

// Returns whether the link between `relay` and its parent or child `peer` has visits.
bool has_visits(int relay, int peer) {
  return is_relay(peer) && get_linger_s(nodes[relay].parent == peer ? relay : peer);
}

// A window is the part of each cycle from start_s to end_s.
struct Window {
  double start_s, end_s;
  bool contains(double at_s) const {
    double offset_s = fmod(at_s, option::cycle_s);
    return offset_s >= start_s && offset_s < end_s;
  }
};

// Returns the phase in which `relay` is at home, or the other one.
Window get_phase(int relay, bool is_home) {
  double boundary_s = option::cycle_s * min(option::phase_share, 0.9);
  return (nodes[relay].depth % 2 == 1) != is_home ? Window{0, boundary_s}
                                                  : Window{boundary_s, option::cycle_s};
}

// Returns the window in which `sender` may start a frame to `receiver`, which is -1 for a beacon.
Window get_link_window(int sender, int receiver) {
  Window window{0, option::cycle_s};
  if (!is_design(PHASES)) return window;
  if (receiver >= 0 && is_relay(sender) && is_relay(receiver)) {
    int child = nodes[sender].parent == receiver ? sender : receiver, parent = nodes[child].parent;
    if (parent < 0 || (!crosses_frequency(child) && !crosses_frequency(parent))) return window;
    window = crosses_frequency(child) ? get_phase(child, false) : get_phase(parent, true);
  } else {
    int relay = is_relay(sender) ? sender : receiver;
    if (!is_relay(relay)) return window;
    if (crosses_frequency(relay))
      window = get_phase(relay, true);
    else if (nodes[relay].role == GATEWAY && option::gateway_cell_phases && !is_relay(sender))
      window = get_phase(relay, false);
    else
      return window;
  }
  return {window.start_s + option::retune_s + PHASE_GUARD_S, window.end_s - (is_relay(sender) ? 1.2 : 2)};
}

// Returns now_s if the link's window is open, and otherwise a random time early in the next one.
double draw_window_start_s(int sender, int receiver) {
  if (!is_design(PHASES)) return now_s;
  Window window = get_link_window(sender, receiver);
  if (window.contains(now_s)) return now_s;
  double start_s = floor(now_s / option::cycle_s) * option::cycle_s + window.start_s;
  double spread = is_relay(sender) ? option::phase_spread : 1;
  return start_s + (start_s < now_s) * option::cycle_s +
         min(spread, 1.) * draw_uniform() * max(0.01, window.end_s - window.start_s);
}

// Brings an acknowledgement forward, so that it is sent before the link's window closes.
double limit_to_window_s(int sender, int receiver, double due_s) {
  Window window = get_link_window(sender, receiver);
  if (!is_design(PHASES) || window.end_s == option::cycle_s || due_s >= NEVER || !window.contains(now_s))
    return due_s;
  return min(due_s,
             floor(now_s / option::cycle_s) * option::cycle_s + window.end_s - 0.01 - 0.3 * draw_uniform());
}

int get_listen_frequency(int index) {
  const Node& node = nodes[index];
  if (!is_relay(index))
    return now_s < node.scan_end_s ? node.scan_frequency : nodes[node.parent].cell_frequency;
  bool is_away = is_design(PHASES) ? crosses_frequency(index) && get_phase(index, false).contains(now_s)
                                   : now_s < node.linger_end_s;
  return nodes[is_away ? node.parent : index].home_frequency;
}

// Returns when get_listen_frequency may next change.
double get_next_retune_s(int index) {
  const Node& node = nodes[index];
  if (!is_design(PHASES) || !crosses_frequency(index)) {
    double end_s = max(node.scan_end_s, node.linger_end_s);
    return end_s > now_s ? end_s : NEVER;
  }
  Window phase = get_phase(index, get_phase(index, true).contains(now_s));
  return floor(now_s / option::cycle_s) * option::cycle_s + phase.end_s + 1e-6;
}

// Returns the frequency of a frame from `sender` to `receiver`, unless it is the response to a visit.
int get_link_frequency(int sender, int receiver) {
  if (!is_relay(receiver)) return nodes[is_relay(sender) ? sender : nodes[sender].parent].cell_frequency;
  bool is_child_visiting = is_design(PHASES) && is_relay(sender) && nodes[receiver].parent == sender;
  return nodes[is_child_visiting ? sender : receiver].home_frequency;
}
