#include <memory>
#include <thread>

#include "base/error.h"
#include "base/system/notes.h"
#include "cli/commands/commands.h"
#include "cli/ops/signals.h"
#include "cli/options/farm_option.h"

// The commands with which an operator takes workers out of a farm.
namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr auto kDrainPollPeriod = 200ms;
constexpr auto kReportPeriod = 2s;

struct MembershipOptions {
  std::string worker;
  bool undo = false;
  bool detach = false;
  FarmOption farm;

  void add_to(CLI::App& command) {
    command.add_option("WORKER", worker, "Its name, as `ferry status` lists it")
        ->type_name("NAME")
        ->required();
    farm.add_to(command);
  }
};

pb::WorkerInfo look_up_worker(FarmClient& farm, const MembershipOptions& options) {
  pb::ApiRequest request;
  request.mutable_farm()->set_only_workers(1);
  const pb::FarmInfo info = farm.call(request).farm();
  const auto worker = std::ranges::find(info.workers(), options.worker, &pb::WorkerInfo::name);
  if (worker == info.workers().end()) {
    throw BadInput("the farm knows no worker '{}'; {} lists those that it does", options.worker,
                   options.farm.suggest("status"));
  }
  return *worker;
}

void change_worker(FarmClient& farm, const MembershipOptions& options,
                   pb::WorkerChange::Action action) {
  pb::ApiRequest request;
  pb::WorkerChange& change = *request.mutable_change_worker();
  change.set_worker(options.worker);
  change.set_action(action);
  change.set_version(look_up_worker(farm, options).version());
  farm.call(request);
}

void await_drain(FarmClient& farm, const MembershipOptions& options) {
  const OnInterruption note = say_if_interrupted(fmt::format(
      "The drain goes on. {} ends it.", options.farm.suggest("drain --undo " + options.worker)));
  std::string last_need;
  for (FarmClient::Clock::time_point next_report;; std::this_thread::sleep_for(kDrainPollPeriod)) {
    const pb::WorkerInfo worker = look_up_worker(farm, options);
    if (worker.drained()) return;
    if (!worker.draining()) throw Failure("the drain of {} was undone", worker.name());
    if (!worker.up()) {
      throw RefusedForNow(
          "{} is down, so its copies are being made again from others; it will drain if it comes "
          "back",
          worker.name());
    }
    if (worker.still_needed() == last_need || FarmClient::Clock::now() < next_report) continue;
    next_report = FarmClient::Clock::now() + kReportPeriod;
    last_need = worker.still_needed();
    print_note("Draining {}: {}.\n", worker.name(), last_need);
  }
}

void drain(const MembershipOptions& options) {
  FarmClient farm = options.farm.connect();
  change_worker(farm, options, options.undo ? pb::WorkerChange::UNDRAIN : pb::WorkerChange::DRAIN);
  if (options.undo) return print_note("{} takes work again.\n", options.worker);
  if (options.detach) return print_note("{} is draining.\n", options.worker);
  await_drain(farm, options);
  print_note("{} is drained, and safe to stop. If it will not be back, then run {}.\n",
             options.worker, options.farm.suggest("forget " + options.worker));
}

}  // namespace

void add_drain_command(CLI::App& program) {
  const auto options = std::make_shared<MembershipOptions>();
  CLI::App& command = *program.add_subcommand(
      "drain", "Move a worker's work and copies to the others, and wait until it is safe to stop");
  options->add_to(command);
  command.add_flag("--undo", options->undo, "Give it its work back");
  command
      .add_flag("--detach", options->detach, "Do not wait; `ferry status` says when it is drained")
      ->excludes("--undo");
  command.footer(
      "It stays drained through restarts. It exits 75 if too few workers or failure domains, or "
      "too\nlittle memory, would be left.");
  command.callback([options] { drain(*options); });
}

void add_forget_command(CLI::App& program) {
  const auto options = std::make_shared<MembershipOptions>();
  CLI::App& command =
      *program.add_subcommand("forget", "Remove a worker that has left for good from the farm");
  options->add_to(command);
  command.footer(
      "It must be down. Nothing is deleted: if it ever comes back, it joins as a new worker.");
  command.callback([options] {
    FarmClient farm = options->farm.connect();
    change_worker(farm, *options, pb::WorkerChange::FORGET);
    print_note("{} is forgotten.\n", options->worker);
  });
}

}  // namespace ferry
