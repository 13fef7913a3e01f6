#include "net/connection_limiter.h"

#include <gmock/gmock.h>

#include <deque>
#include <thread>

namespace ferry {
namespace {

using testing::ElementsAre;

class ConnectionLimiterTest : public testing::Test {
 protected:
  ConnectionLimiter::Slot& arrive(const std::string& party) {
    ConnectionLimiter::Slot& slot =
        slots.emplace_back([this, number = slots.size()] { evicted.push_back(number); });
    slot.enter(limiter, party);
    return slot;
  }

  ConnectionLimiter limiter{4, 1000};
  std::deque<ConnectionLimiter::Slot> slots;
  std::vector<size_t> evicted;
};

TEST_F(ConnectionLimiterTest, AFloodFromOnePartyDisplacesOnlyItsOwnAndTheQuietestFirst) {
  for (const char* party : {"ann", "flood", "flood", "flood"}) arrive(party);
  slots[1].hold(0);
  for (const char* party : {"flood", "bob", "flood"}) arrive(party);
  EXPECT_THAT(evicted, ElementsAre(2, 3, 1));
}

TEST_F(ConnectionLimiterTest, ASeatThatIsLeftIsFreeWithAllThatItHeld) {
  for (int i = 0; i < 10; ++i) {
    arrive("ann").hold(1000);
    slots.pop_back();
  }
  EXPECT_THAT(evicted, ElementsAre());
}

TEST_F(ConnectionLimiterTest, WhoeverSitsOnMemoryMakesWayForThoseWhoUseIt) {
  arrive("idle");
  arrive("hoarder").hold(600);
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  arrive("busy").hold(500);
  EXPECT_THAT(evicted, ElementsAre(1));
  slots[2].hold(1001);
  EXPECT_THAT(evicted, ElementsAre(1, 2));
}

}  // namespace
}  // namespace ferry
