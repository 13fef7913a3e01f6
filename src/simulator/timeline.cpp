#include "simulator/timeline.h"

#include <algorithm>

namespace ferry::simulator {
namespace {

constexpr uint64_t kMaxEventsAtOneMoment = 1'000'000;

}  // namespace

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

Duration Timeline::between(Duration least, Duration most) {
  return least + Duration(random_.bits() % static_cast<uint64_t>((most - least).count() + 1));
}

Duration Timeline::spread(Duration least, Duration most) {
  const auto octaves = std::bit_width(static_cast<uint64_t>((most - Duration(1)) / least));
  const Duration floor = least * (int64_t{1} << random_.below(octaves));
  return between(floor, std::min(2 * floor, most));
}

}  // namespace ferry::simulator
