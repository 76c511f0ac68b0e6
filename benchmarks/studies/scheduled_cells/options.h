// The parameters that the command line can set, with their defaults.
#pragma once

// clang-format off
#define OPTIONS(X) \
  X(load, 12000) X(seed, 1) X(frequencies, 8) X(verify, 0) X(details, 0) X(trace, 0) \
  /* Modem. meshcore=1 selects LoRa airtime, a latency of 15-25 ms and frames of 255 bytes. */ \
  X(meshcore, 0) X(retune_s, 0.05) X(rejection_db, 40) X(processing_s, 0.02) X(duty_cycle, 1) \
  /* A host stalls for 100-300 ms before stall_share of its frames. A link's loss applies to each loss_block bytes. */ \
  X(stall_share, 0) X(loss_block, 500) \
  /* With given_plan=1, the plan is read from standard input. plan_load=0 plans for the true load. */ \
  X(given_plan, 0) X(plan_load, 0) X(relay_error_db, 1) X(handheld_error_db, 3) \
  /* Sizes in bytes. Headers include the 4-byte tag. Payloads equal those of the contention model. */ \
  X(cell_header, 13) X(poll_header, 11) X(response_header, 9) X(handheld_header, 7) X(up_header, 4) \
  X(down_header, 3) X(ack, 2) X(grant, 3) X(beacon, 20) X(position, 16) X(text_header, 12) X(signature, 49) \
  X(share, 19) X(handheld_proof, 49) X(outsider, 240) X(beacon_s, 120) X(report_s, 10000) \
  X(link_report, 40) X(plan, 12) X(link_report_s, 600) \
  /* Period of a tree: the shortest at which its busiest node has a utilization of period_utilization. */ \
  X(period_idle_s, 6) X(period_load, 11000) X(period_min_s, 13.4) X(period_max_s, 15.8) \
  X(period_utilization, 0.72) X(spacing, 1.16) X(spacing_gain, 2) X(child_offset, 0.761) \
  /* Visits */ \
  X(visit_share, 0.666) X(visit_reserve, 1) X(visit_guard_s, 0.05) X(poll_retries, 1) X(repoll_bytes, 60) \
  X(poll_rounds, 4) X(poll_payload, 489) X(response_min, 130) X(response_gain, 2.22) X(queue_max, 900) \
  X(continue_s, 1.41) X(poll_sense, 1) X(priority_s, 17.3) X(repoll_grant, 0.3) X(shrink_factor, 0.6) \
  /* Proofs */ \
  X(aggregation, 1) X(aggregate_max, 10) X(hold_s, 10.4) X(notice_copies, 3) X(key_grant, 1) \
  X(answer_ack_db, 6.22) \
  /* Cell windows. A slot's payload depends on the relay's utilization. */ \
  X(guard_s, 0.035) X(clock_samples, 16) X(window_max_s, 3.11) X(idle_window_s, 5) X(window_min_s, 1.1) \
  X(slots_min, 1.68) X(slots_gain, 1.16) X(reserved_share, 0.241) X(slot_large, 44) X(slot_medium, 18) \
  X(slot_small, 3) X(medium_utilization, 0.52) X(small_utilization, 0.95) X(grant_wait_periods, 2) \
  X(ack_copies, 2) X(grant_attempts, 5) X(last_hop_attempts, 6) X(request_max, 248) \
  X(starved_periods, 1.36) X(cell_gap_periods, 1.4) X(forced_window_s, 3.6) \
  /* With grid_s > 0, childless relays start cell frames together, and their windows grid_down_s later. */ \
  X(grid_s, 0) X(grid_down_s, 1.4) \
  /* Random access */ \
  X(backoff_slots, 2.97) X(backoff_growth, 1.41) X(congestion_gain, 0.2) X(retry_target, 0.493) \
  X(congestion_decay_per_s, 0.01) X(congestion_max, 4) \
  /* End-to-end timers */ \
  X(inquiry_s, 41.9) X(inquiry_hop_s, 15) X(sender_timeout_s, 60) \
  /* Cell selection */ \
  X(weak_cost, 9) X(weak_scale_db, 3.29) X(miss_cost, 2.75) X(hysteresis, 0.331) X(idle_hysteresis, 1.4) \
  X(busy_hysteresis, 1.5) X(level_time_s, 40) X(stale_db_per_s, 0.005) X(scan_share, 0.25) \
  X(weak_scan_db, 9) X(lost_periods, 3.2) X(attach_db, 3) X(dwell_s, 8) X(miss_gain, 0.08) \
  X(direct_attempts, 3) X(blind_attempts, 2) \
  /* Prices and the planner */ \
  X(price_gain, 1.92) X(price_power, 4.41) X(price_time_s, 400) X(online_prices, 1) X(balance_trees, 1) \
  X(hop_cost, 0.16) X(relay_weak_cost, 4.04) X(relay_weak_scale_db, 2.5) X(access_cost_s, 0.602) \
  X(cell_message_s, 1.39) X(link_message_s, 0.762) X(coloring, 1) X(plan_rounds, 9) X(depth_gain, 0.5) \
  X(idle_duty, 0.05) X(link_weight, 1.5) X(overhead_factor, 1.42) X(two_hop_weight, 0.1)
// clang-format on

#include "common.h"
