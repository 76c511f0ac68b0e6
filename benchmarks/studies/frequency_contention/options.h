// The parameters that the command line can set. The defaults are the one-frequency protocol.
// designs.py has the tuned values of each design.
#pragma once

// clang-format off
#define OPTIONS(X) \
  X(load, 4000) X(seed, 1) X(dense, 0) X(audit, 0) X(details, 0) X(drain_s, 121) X(duration_s, 3600) \
  /* 0: the testbed's modem, 2: meshcore, 3: rnode. Without READY, the margin on a frame's end. */ \
  X(modem, 0) X(ready_margin_s, 0.2) \
  /* design: see Design in state.h. midframe_sense=0: no carrier from a frame that began before a retune. */ \
  X(design, 0) X(frequencies, 1) X(retune_s, 0.05) X(rejection_db, 40) X(midframe_sense, 1) \
  /* Sizes in bytes. A header includes the tag. A share is a further proof in an aggregate. */ \
  X(relay_header, 9) X(handheld_header, 7) X(up_header, 4) X(down_header, 3) X(ack, 2) X(beacon, 20) \
  X(position, 16) X(text_header, 12) X(signature, 49) X(share, 19) X(handheld_proof, 49) X(outsider, 240) \
  X(payload_max, 145) X(down_payload_max, 145) X(queue_max, 1280) \
  /* A silent relay's beacons, beacons in other frames, and one 10-byte report for each handheld */ \
  X(beacon_s, 90) X(busy_beacon_s, 120) X(report_s, 10000) \
  /* Acknowledgements and notices */ \
  X(ack_delay_s, 14) X(handheld_ack_delay_s, 3.5) X(ack_copies, 3) X(handheld_ack_copies, 1) \
  X(notice_copies, 3) \
  /* Retries */ \
  X(ack_age_s, 1.1) X(retry_window_s, 1.4) X(handheld_retry_window_s, 2.4) X(relay_timeout_s, 22) \
  X(handheld_timeout_s, 5) X(last_hop_timeout_s, 35) X(last_hop_retry_s, 15) X(inquiry_timeout_s, 160) \
  X(inquiry_hop_s, 160) X(sender_timeout_s, 300) X(duplicate_s, 120) \
  /* Pacing. The up_ and handheld_ values are the modem's CSMA parameters for those frames. */ \
  X(persistence, 0.5) X(up_persistence, 0.5) X(up_slot_s, 0.04) X(handheld_persistence, 0.5) \
  X(handheld_slot_s, 0.04) X(gateway_gap_s, 4.4) X(relay_gap_s, 7) X(handheld_gap_s, 2.5) X(loss_gap_s, 9.4) \
  X(silence_s, 0.95) X(handheld_silence_s, 1.7) X(silence_spread_s, 0.9) \
  /* Batching: the least time between frames to the parent, from a gateway or relay to one child, and from a */ \
  /* gateway to its cell */ \
  X(up_gap_s, 0) X(hold_s, 0) X(relay_hold_s, 0) X(cell_hold_s, 0) \
  /* Visits. After an upward frame, a relay stays for up to linger_s on a gateway's frequency, or for */ \
  /* relay_linger_s on a relay's. announce: it first tells its cell. prompt_window_s: see process_feedback. */ \
  X(linger_s, 0) X(relay_linger_s, 0) X(response_delay_s, 0.4) X(home_stay_s, 0) X(announce, 0) \
  X(announce_spread_s, 3) X(prompt_window_s, 0) \
  /* On links with visits, these replace up_gap_s, hold_s, relay_hold_s, relay_timeout_s and retry_window_s. */ \
  X(visit_gap_s, 13) X(push_hold_s, 27) X(relay_push_hold_s, 6) X(push_timeout_s, 60) X(visit_window_s, 9.5) \
  X(relay_visit_window_s, 5) \
  /* Reservations for payloads of at least this many bytes. 0: none. */ \
  X(relay_reserve_bytes, 0) X(handheld_reserve_bytes, 0) X(reserved_payload_max, 260) X(grant_wait_s, 1.2) \
  X(request_window_s, 4) \
  /* Phases. Relays at odd depths are on their parent's frequency for the first phase_share of a cycle. */ \
  X(cycle_s, 20) X(phase_share, 0.5) X(phase_spread, 0.5) X(gateway_cell_phases, 1) \
  /* Congestion control */ \
  X(congestion_gain, 0.42) X(retry_target, 0.29) X(congestion_decay_per_s, 0.01) X(congestion_max, 4.8) \
  X(handheld_window_s, 0.6) X(relay_window_s, 0.19) X(attempt_window_s, 0) X(urgent_age_s, 0) \
  X(relay_urgent_age_s, 0) \
  /* Routing. overhearing: 0 none, 1 within a tree, 2 also by other trees' gateways. */ \
  X(overhearing, 2) X(weak_cost, 30) X(weak_scale_db, 2) X(etx_cost, 1.8) X(load_cost, 0.017) \
  X(handheld_weak_cost, 23) X(handheld_weak_scale_db, 2.9) X(interference_cost, 22) X(failure_cost, 0.15) \
  X(hysteresis, 0.42) X(pass_frames, 1) \
  /* The gateway-side plan. plan_trees=0 keeps the distributed trees and plans only the frequencies. */ \
  X(plan_trees, 0) X(plan_load, 10000) X(plan_steps, 6000) X(plan_survey, 1) X(plan_interference, 4) \
  X(plan_balance, 8) X(plan_deafness, 1) X(plan_busy, 1) X(plan_cell_s, 1.15) X(plan_crossing, 0) \
  X(plan_deep_crossing, 0) X(price_scale, 1) X(price_period_s, 0) \
  /* A handheld's search for relays on other frequencies */ \
  X(switch_cost, 0.5) X(stale_db, 3) X(scan_db, 9) X(scan_drop_db, 3) X(scan_period_s, 900) X(lost_s, 70) \
  X(scan_failures, 4) X(scan_wait_s, 1.6) X(scan_pause_s, 4) X(solicit, 1) X(scan, 1) \
  /* Attempts without a relay: to a handheld heard within direct_memory_s at direct_db, and to any other */ \
  X(direct_db, 9) X(direct_memory_s, 1800) X(direct_attempts, 3) X(blind_attempts, 1)
// clang-format on

#include "common.h"
