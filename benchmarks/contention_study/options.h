// The parameters that the command line can set, with their defaults.
#pragma once
#include <map>
#include <string>

// clang-format off
#define OPTIONS(X) \
  X(load, 4000) X(seed, 1) \
  /* 0: the testbed's modem, 1: plain, 2: meshcore, 3: rnode */ \
  X(modem, 0) \
  /* Without READY, the margin on a frame's estimated end. Without signal reports, the frames in an estimate. */ \
  X(ready_margin_s, 0.2) X(link_memory, 20) \
  /* Sizes in bytes. A header includes the tag. */ \
  X(relay_header, 9) X(handheld_header, 7) X(up_header, 4) X(down_header, 3) X(ack, 2) X(beacon, 20) \
  X(position, 16) X(text_header, 12) X(signature, 49) X(share, 19) X(relay_share, 19) X(handheld_proof, 49) \
  X(outsider, 240) X(payload_max, 145) X(queue_max, 1280) \
  /* The limit for a frame that has packets for a relay and for another next hop. */ \
  X(mixed_payload_max, 108) X(one_relay_hop, 1) \
  /* A silent relay's beacons, beacons in other frames, and one 10-byte report for each handheld */ \
  X(beacon_s, 90) X(busy_beacon_s, 120) X(report_s, 10000) \
  /* Acknowledgements and notices */ \
  X(ack_delay_s, 14) X(handheld_ack_delay_s, 3.5) X(ack_copies, 3) X(handheld_ack_copies, 1) \
  X(implicit_ack, 1) X(notice_copies, 3) X(notice_delay_s, 23) \
  /* Retries */ \
  X(retry_on_missing_ack, 1) X(retry_when_addressed, 1) X(ack_age_s, 1.1) X(retry_window_s, 1.4) \
  X(handheld_retry_window_s, 2.4) X(relay_timeout_s, 22) X(handheld_timeout_s, 5) X(last_hop_timeout_s, 35) \
  X(last_hop_retry_s, 15) X(inquiry_timeout_s, 160) X(sender_timeout_s, 300) X(duplicate_s, 120) \
  /* Pacing */ \
  X(persistence, 0.5) X(gateway_gap_s, 4.4) X(relay_gap_s, 7) X(handheld_gap_s, 2.5) X(loss_gap_s, 9.4) \
  X(silence_s, 0.95) X(handheld_silence_s, 1.7) X(silence_spread_s, 0.9) X(answers_first, 1) \
  /* A gateway holds proofs for a relay's cell until it has hold_count, at most hold_s + level * level_hold_s. */ \
  X(hold_s, 9) X(level_hold_s, 4) X(hold_count, 3) \
  /* Congestion control */ \
  X(congestion_gain, 0.42) X(retry_target, 0.29) X(congestion_decay_per_s, 0.01) X(congestion_max, 4.8) \
  X(handheld_window_s, 0.6) X(relay_window_s, 0.19) X(age_scale_s, 55) \
  /* Routing. overhearing: 0 none, 1 within a tree, 2 also by other trees' gateways. */ \
  X(overhearing, 2) X(weak_cost, 30) X(weak_scale_db, 2) X(etx_cost, 1.8) X(load_cost, 0.017) \
  X(handheld_weak_cost, 23) X(handheld_weak_scale_db, 2.9) X(interference_cost, 22) X(failure_cost, 0.15) \
  X(hysteresis, 0.42) X(direct_db, 9) X(direct_memory_s, 1800) X(direct_attempts, 3) X(blind_attempts, 1) \
  X(omit_implied_ack, 0) X(pass_frames, 1) X(pass_feedback, 0) X(handheld_overhearing, 0) X(standby_s, 0) X(standby_cost, 0.3)
#define DECLARE_OPTION(name, value) double name = value;
#define LIST_OPTION(name, value) {#name, &name},
// clang-format on

namespace option {
OPTIONS(DECLARE_OPTION)
std::map<std::string, double*> by_name{OPTIONS(LIST_OPTION)};
}  // namespace option
