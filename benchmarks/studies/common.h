// What the models share: their options, the links of a district, and fading.
// A model defines OPTIONS(X), with one X(name, default) for each option, and then includes this file.
#pragma once
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <map>
#include <random>
#include <sstream>
#include <string>
#include <vector>

#define DECLARE_OPTION(name, value) double name = value;
#define LIST_OPTION(name, value) {#name, &name},

namespace option {
OPTIONS(DECLARE_OPTION)
std::map<std::string, double*> by_name{OPTIONS(LIST_OPTION)};
}  // namespace option

// Relays and gateways have the lowest indices, then handhelds, then backbone endpoints.
constexpr int RELAY_COUNT = 40, NODE_COUNT_MAX = 800;
constexpr double NEVER = 1e9, SCENARIO_LOAD = 40000;  // As in districts.py.
enum Role { GATEWAY, RELAY, HANDHELD, COORDINATOR, OUTSIDER };

struct Link {
  int a, b;
  float margin_db;
};

double now_s;
float margins_db[NODE_COUNT_MAX][NODE_COUNT_MAX], normal_table[8192], sine_table[1025];
std::mt19937_64 random_engine;

bool is_relay(int node) { return node < RELAY_COUNT; }

[[noreturn]] void exit_with_error(const auto&... parts) {
  (std::cerr << ... << parts) << "\n";
  std::exit(2);
}

// The arguments are DISTRICT_PATH [NAME=VALUE ...].
void initialize_model(int argument_count, char** arguments) {
  if (argument_count < 2) exit_with_error("DISTRICT_PATH is missing");
  for (int index = 2; index < argument_count; index++) {
    std::string argument = arguments[index], name = argument.substr(0, argument.find('='));
    if (!option::by_name.contains(name)) exit_with_error("unknown option ", name);
    std::istringstream value(argument.substr(std::min(name.size() + 1, argument.size())));
    if (!(value >> *option::by_name[name]) || !value.eof()) exit_with_error(argument, " is not NAME=NUMBER");
  }
  if (option::load < 100 || option::load > SCENARIO_LOAD)
    exit_with_error("load=", option::load, " is not from 100 to ", SCENARIO_LOAD);
  random_engine.seed(option::seed);
  for (float& value : normal_table) value = std::normal_distribution<float>()(random_engine);
  for (int step = 0; step <= 1024; step++) sine_table[step] = sin(step * M_PI / 2048);
  for (auto& row : margins_db) std::ranges::fill(row, -99);
}

std::vector<Link> read_links(auto& input) {
  size_t count;
  input >> count;
  std::vector<Link> links(count);
  for (auto& link : links) input >> link.a >> link.b >> link.margin_db;
  return links;
}

uint64_t hash_integer(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

double get_normal(uint64_t key) { return normal_table[hash_integer(key) % std::size(normal_table)]; }

double get_shadowed_db(int a, int b) {
  uint64_t key = hash_integer(std::min(a, b) * NODE_COUNT_MAX + std::max(a, b));
  int phase = now_s * (1024 / 120.) + key % 1024, step = phase % 1024;
  key += phase / 1024;
  double offset = sine_table[1024 - step] * get_normal(key) + sine_table[step] * get_normal(key + 1);
  return margins_db[a][b] + (is_relay(std::max(a, b)) ? 1.5 : 3) * offset;
}

double compute_loss(double margin_db) { return std::min(1., 0.03 + 0.87 * exp(-margin_db / 2.5)); }
