#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "load/press_trace.hpp"

// The gate Answered wants every saved mark in every gateway's list 10 s later.
namespace tickrec::load {

constexpr double kListedWithinS = 10;
// Each look at a list asks for the marks of this long ago.
constexpr int kLookBackS = 45;

// What one gateway's lists showed.
struct Listings {
  std::vector<double> looks_s;  // When each began, in order. One that failed lists nothing.
  std::map<std::string, double> first_seen_s;  // By mark: the first look that had it.

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Listings, looks_s, first_seen_s)
};

// Whether a look that should have had the press's mark lacked it.
bool was_listed_late(const PressTrace& press, const Listings& listings);

}  // namespace tickrec::load
