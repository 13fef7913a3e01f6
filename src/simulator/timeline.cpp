#include "simulator/timeline.h"

#include <algorithm>
#include <cstdlib>

namespace ferry::simulator {
namespace {

constexpr uint64_t kMaxEventsAtOneMoment = 1'000'000;

uint64_t timing_from_the_environment() {
  const char* number = std::getenv("FERRY_SIMULATOR_TIMING");
  return number == nullptr ? 0 : std::stoull(number);
}

}  // namespace

Timeline::Timeline(uint64_t seed, bool verbose, uint64_t timing)
    : seed_(seed), timing_(timing + timing_from_the_environment()), verbose_(verbose) {}

void Timeline::after(Duration delay, Task task) {
  heap_.push_back({now_ + std::max(delay, Duration{}), next_serial_++, std::move(task)});
  std::ranges::push_heap(heap_, std::greater{});
}

void Timeline::step() {
  FERRY_ASSERT(!heap_.empty());
  std::ranges::pop_heap(heap_, std::greater{});
  const Event event = std::move(heap_.back());
  heap_.pop_back();
  events_at_this_moment_ = event.due == now_ ? events_at_this_moment_ + 1 : 0;
  if (events_at_this_moment_ > kMaxEventsAtOneMoment) throw Violation("a loop spins for ever");
  now_ = event.due;
  ++events_;
  add_to_trace(hash_of(event.due.count(), event.serial));
  event.task();
}

void Timeline::run_for(Duration duration) {
  bool is_over = false;
  after(duration, [&] { is_over = true; });
  while (!is_over) step();
}

bool Timeline::run_until(const std::function<bool()>& condition, Duration limit, Duration period) {
  for (const Time end = now_ + limit; !condition() && now_ < end;) run_for(period);
  return condition();
}

RandomStream Timeline::story_stream(std::string_view name) {
  const uint64_t key = hash_text(name);
  return RandomStream(hash_of(seed_, key, streams_made_[key]++));
}

RandomStream Timeline::timing_stream(std::string_view name) {
  return RandomStream(hash_of(story_stream(name).bits(), timing_));
}

}  // namespace ferry::simulator
