#include "coordinator/membership/trial.h"

#include "coordinator/config/timing.h"

namespace ferry {
namespace {

constexpr Duration kTrialTime = 700ms;
constexpr size_t kTrialCalls = 128;
constexpr size_t kTrialCallsAtOnce = 8;

double bytes_a_second(size_t answers, Duration time) {
  return static_cast<double>((answers + 1) * kPaddingBytes) /
         seconds(std::clamp<Duration>(time, 1ms, kTrialTime));
}

struct Trial : std::enable_shared_from_this<Trial> {
  explicit Trial(Endpoint& own) : endpoint(own) {}

  void call() {
    endpoint.call(workers[calls++ % workers.size()], request, kMostSilence,
                  std::bind_front(&Trial::hear, shared_from_this()));
  }

  void hear(const pb::Response& response) {
    if (!done || !response.error().empty()) return;
    if (++answers == kTrialCalls) return finish();
    while (calls < min(kTrialCalls, answers + min(answers + 1, kTrialCallsAtOnce))) call();
  }

  void finish() {
    if (done)
      std::exchange(done, nullptr)(bytes_a_second(answers, endpoint.runtime().now() - began));
  }

  Endpoint& endpoint;
  const Instant began = endpoint.runtime().now();
  std::vector<Address> workers;
  pb::Request request;
  std::function<void(double)> done;
  size_t calls = 0;
  size_t answers = 0;
};

}  // namespace

void run_trial(Endpoint& endpoint, Device device, std::vector<Address> workers,
               std::function<void(double)> done) {
  const auto trial = std::make_shared<Trial>(endpoint);
  trial->workers = std::move(workers);
  trial->request.mutable_ping()->mutable_padding()->resize(kPaddingBytes);
  trial->request.mutable_ping()->set_tries_the_disk(device == Device::kDisk);
  trial->done = std::move(done);
  trial->call();
  endpoint.runtime().after(kTrialTime, [trial] { trial->finish(); });
}

double least_telling_result() { return bytes_a_second(kTrialCallsAtOnce, kTrialTime); }

}  // namespace ferry
