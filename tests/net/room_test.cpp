#include "net/room.h"

#include <gmock/gmock.h>

#include <deque>
#include <thread>

namespace ferry {
namespace {

using testing::ElementsAre;

class RoomTest : public testing::Test {
 protected:
  Room::Seat& arrive(const std::string& party) {
    Room::Seat& seat =
        seats.emplace_back([this, number = seats.size()] { evicted.push_back(number); });
    seat.enter(room, party);
    return seat;
  }

  Room room{4, 1000};
  std::deque<Room::Seat> seats;
  std::vector<size_t> evicted;
};

TEST_F(RoomTest, AFloodFromOnePartyDisplacesOnlyItsOwnAndTheQuietestFirst) {
  for (const char* party : {"ann", "flood", "flood", "flood"}) arrive(party);
  seats[1].hold(0);
  for (const char* party : {"flood", "bob", "flood"}) arrive(party);
  EXPECT_THAT(evicted, ElementsAre(2, 3, 1));
}

TEST_F(RoomTest, ASeatThatIsLeftIsFreeWithAllThatItHeld) {
  for (int i = 0; i < 10; ++i) {
    arrive("ann").hold(1000);
    seats.pop_back();
  }
  EXPECT_THAT(evicted, ElementsAre());
}

TEST_F(RoomTest, WhoeverSitsOnMemoryMakesWayForThoseWhoUseIt) {
  arrive("idle");
  arrive("hoarder").hold(600);
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  arrive("busy").hold(500);
  EXPECT_THAT(evicted, ElementsAre(1));
  seats[2].hold(1001);
  EXPECT_THAT(evicted, ElementsAre(1, 2));
}

}  // namespace
}  // namespace ferry
