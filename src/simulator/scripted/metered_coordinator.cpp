#include "simulator/scripted/metered_coordinator.h"

#include <ctime>

#include "simulator/leader_inspector.h"

namespace ferry::simulator {
namespace {

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace

MeteredCoordinator::MeteredCoordinator(Timeline& timeline, Network& network, MetadataCluster& etcd,
                                       const CoordinatorOptions& options, LoopCost& cost)
    : cost_(cost),
      process_(timeline, hardware_, 0,
               [&timeline, name = options.name](const std::string& line) {
                 timeline.log(name, "{}", line);
               }),
      transport_(timeline, network, process_, options.name),
      metadata_(timeline, network, etcd, process_, options.name),
      coordinator_(options, *this, *this, *this) {
  inspect_leader(process_, coordinator_);
}

void MeteredCoordinator::handle(pb::ApiRequest request, Reply::Answer answer) {
  process_.run(metered([this, request = std::move(request), answer = std::move(answer)] {
    coordinator_.handle(request, answer);
  }));
}

void MeteredCoordinator::run_metered(const Task& task) {
  const uint64_t sent_before = cost_.bytes_sent;
  const Duration start = thread_cpu_time();
  task();
  const Duration length = thread_cpu_time() - start;
  cost_.busy += length;
  cost_.longest_callback = std::max(cost_.longest_callback, length);
  cost_.most_bytes_sent_by_a_callback =
      std::max(cost_.most_bytes_sent_by_a_callback, cost_.bytes_sent - sent_before);
}

Runtime::Task MeteredCoordinator::metered(Task task) {
  return [this, task = std::move(task)] { run_metered(task); };
}

void MeteredCoordinator::listen(Handlers handlers) {
  Handlers tapped = handlers;
  tapped.on_message = [this, receive = handlers.on_message](ByteView message) {
    cost_.bytes_received += message.size();
    run_metered([&] { receive(message); });
  };
  transport_.listen(std::move(tapped));
}

void MeteredCoordinator::send(const Address& to, Bytes message) {
  cost_.bytes_sent += message.size();
  transport_.send(to, std::move(message));
}

void MeteredCoordinator::transact(Transaction transaction, Done done) {
  for (const auto& [key, value] : transaction.writes)
    cost_.etcd_bytes_written += key.size() + (value ? value->size() : 0);
  metadata_.transact(std::move(transaction),
                     [this, done = std::move(done)](std::optional<TransactionOutcome> outcome) {
                       if (outcome) {
                         for (const auto& [key, value] : outcome->entries)
                           cost_.etcd_bytes_read += key.size() + value.size();
                       }
                       run_metered([&] { done(std::move(outcome)); });
                     });
}

}  // namespace ferry::simulator
