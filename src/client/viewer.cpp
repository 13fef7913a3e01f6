#include "client/viewer.h"

#include <asio/connect.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>

#include "base/system/detached_thread.h"
#include "client/tev_packets.h"
#include "render/film/tile_grid.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using Lock = std::unique_lock<std::mutex>;

constexpr uint32_t kUpdateSide = 64;
constexpr size_t kMostPictures = 2;
constexpr auto kBetweenRounds = 100ms;
constexpr auto kBetweenTries = 1s;
// A render that ends sooner than this still waits this long for the first attempt to connect, which
// may never be answered.
constexpr auto kTimeToConnect = 1s;
constexpr auto kTimeToCatchUp = 2s;

struct Picture {
  std::string name;
  Image image;
  TileGrid grid{image.window, kUpdateSide};
  bool is_created = false;   // Whether the viewer has this image.
  std::set<uint32_t> stale;  // The tiles that the viewer has an older version of.
  uint32_t next = 0;         // Each round sends tiles in order, so that none is starved.

  bool is_sent() const { return is_created && stale.empty(); }
  void start_again() {
    is_created = false;
    for (uint32_t tile = 0; tile < grid.count(); ++tile) stale.insert(tile);
  }
  // Returns an empty packet at the end of a round.
  Bytes next_packet() {
    if (!is_created) {
      is_created = true;
      return tev::create_image(name, image);
    }
    const auto tile = stale.lower_bound(std::exchange(next, 0));
    if (tile == stale.end()) return {};
    next = stale.extract(tile).value() + 1;
    return tev::update_image(name, image, grid.rect(next - 1));
  }
};

}  // namespace

class Viewer::Link {
 public:
  enum class State { kFirstTry, kSending, kCaughtUp, kAbsent };

  void run(const HostPort& address, std::function<void(const std::string&)> on_trouble);
  void fall_behind() {
    if (state == State::kCaughtUp) state = State::kSending;
  }

  const std::chrono::steady_clock::time_point start = std::chrono::steady_clock::now();
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<Picture> pictures;
  State state = State::kFirstTry;
  bool is_ending = false;
  bool is_abandoned = false;

 private:
  void connect_and_send(const HostPort& address);
  // Waits for a packet. Returns an empty one when the viewer is being closed.
  Bytes next_packet();
  void enter(State next) {
    state = next;
    changed.notify_all();
  }
};

void Viewer::Link::run(const HostPort& address,
                       std::function<void(const std::string&)> on_trouble) {
  while (true) {
    try {
      return connect_and_send(address);
    } catch (const std::system_error& error) {
      Lock lock(mutex);
      if (on_trouble && !is_abandoned) std::exchange(on_trouble, nullptr)(error.code().message());
      for (Picture& picture : pictures) picture.start_again();
      enter(State::kAbsent);
      if (changed.wait_for(lock, kBetweenTries, [&] { return is_ending; })) return;
    }
  }
}

void Viewer::Link::connect_and_send(const HostPort& address) {
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  asio::connect(
      socket, asio::ip::tcp::resolver(context).resolve(address.host, std::to_string(address.port)));
  for (Bytes packet; !(packet = next_packet()).empty();) asio::write(socket, asio::buffer(packet));
}

Bytes Viewer::Link::next_packet() {
  Lock lock(mutex);
  while (!is_abandoned) {
    while (pictures.size() > 1 && pictures.front().is_sent()) pictures.pop_front();
    const bool is_sent = pictures.empty() || pictures.front().is_sent();
    enter(is_sent ? State::kCaughtUp : State::kSending);
    if (!is_sent) {
      if (Bytes packet = pictures.front().next_packet(); !packet.empty()) return packet;
    }
    if (is_sent && is_ending) break;
    changed.wait_for(lock, kBetweenRounds, [&] { return is_ending; });
  }
  return {};
}

Viewer::Viewer(HostPort address, std::function<void(const std::string&)> on_trouble)
    : link_(std::make_shared<Link>()) {
  start_detached_thread(
      std::bind_front(&Link::run, link_, std::move(address), std::move(on_trouble)));
}

Viewer::~Viewer() {
  using enum Link::State;
  Lock lock(link_->mutex);
  link_->is_ending = true;
  link_->changed.notify_all();
  link_->changed.wait_until(lock, link_->start + kTimeToConnect,
                            [&] { return link_->state != kFirstTry; });
  link_->changed.wait_for(lock, kTimeToCatchUp, [&] { return link_->state != kSending; });
  link_->is_abandoned = true;
}

void Viewer::begin(std::string name, Image blank) {
  const Lock lock(link_->mutex);
  if (link_->pictures.size() == kMostPictures) link_->pictures.pop_front();
  link_->pictures.push_back({std::move(name), std::move(blank)});
  link_->fall_behind();
}

void Viewer::show(const Image& image, const PixelRect& rect) {
  const Lock lock(link_->mutex);
  Picture& picture = link_->pictures.back();
  for (auto& [name, values] : picture.image.channels) {
    const std::vector<float>& from = image.channels.at(name);
    for (uint32_t y = rect.y0; y < rect.y1; ++y) {
      const size_t place = image.place_of(rect.x0, y);
      std::copy_n(&from[place], rect.width(), &values[place]);
    }
  }
  const PixelRect& window = image.window;
  for (uint32_t row = (rect.y0 - window.y0) / kUpdateSide; window.y0 + row * kUpdateSide < rect.y1;
       ++row) {
    for (uint32_t column = (rect.x0 - window.x0) / kUpdateSide;
         window.x0 + column * kUpdateSide < rect.x1; ++column)
      picture.stale.insert(row * picture.grid.columns() + column);
  }
  link_->fall_behind();
}

bool Viewer::has_caught_up() const {
  const Lock lock(link_->mutex);
  return link_->state == Link::State::kCaughtUp;
}

}  // namespace ferry
