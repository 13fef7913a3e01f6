#include "simulator/client.h"

namespace ferry::simulator {
namespace {

constexpr Duration kClientPatience = 12s;
// The time within which Coordinator::handle promises an answer, with a margin for a slow clock.
constexpr Duration kAnswerLimit = 34s;

pb::ApiResponse no_answer() {
  pb::ApiResponse response;
  response.set_status(pb::ApiResponse::UNAVAILABLE);
  response.set_message("no answer");
  return response;
}

std::string summary(const google::protobuf::Message& message) {
  return message.ShortDebugString().substr(0, 240);
}

}  // namespace

struct Client::Call {
  Exchange exchange;
  Listener listener;  // Until it has been called.
  bool answered = false;
};

void Client::switch_coordinator() {
  const std::vector<Machine*> coordinators = farm_.remaining(Machine::Role::kCoordinator);
  coordinator_ = random_.one_of(coordinators);
}

// Follows a standby's hint, as a real client does. A simulated coordinator's URL is its name.
void Client::seek_the_leader(const std::string& url) {
  const std::vector<Machine*> coordinators = farm_.remaining(Machine::Role::kCoordinator);
  const auto leader = std::ranges::find(coordinators, url, &Machine::name);
  if (leader == coordinators.end()) return switch_coordinator();
  turn_to(**leader);
}

void Client::ask(Order* order, pb::ApiRequest request, Listener listener) {
  if (coordinator_ == nullptr) switch_coordinator();
  const auto call = std::make_shared<Call>(
      Call{{order, timeline_.now(), std::move(request)}, std::move(listener)});
  timeline_.after(random_.between(kClientPatience / 2, kClientPatience),
                  [this, call] { finish(*call, no_answer()); });
  timeline_.after(random_.spread(100us, 4ms), [this, &machine = *coordinator_, call] {
    if (machine.running) {
      machine.running->process.run([this, &machine, call] { hand_over(machine, call); });
    } else if (farm_.network.is_open(name_, machine.name)) {
      finish(*call, no_answer());
    }
  });
}

void Client::hand_over(Machine& machine, const std::shared_ptr<Call>& call) {
  Process& process = machine.running->process;
  process.post(kAnswerLimit, [&process, pauses = process.pauses(), call] {
    if (!call->answered && process.pauses() == pauses)
      throw Violation("a coordinator never answered {}", summary(call->exchange.request));
  });
  const auto take_answer = [this, call](pb::ApiResponse answer) {
    if (call->answered)
      throw Violation("a coordinator answered twice to {}", summary(call->exchange.request));
    call->answered = true;
    timeline_.after(random_.spread(100us, 4ms),
                    [this, call, answer = std::move(answer)] { finish(*call, answer); });
  };
  const pb::ApiRequest& request = call->exchange.request;
  if (is_for_a_gateway(request)) return machine.running->gateway->handle(request, take_answer);
  machine.running->coordinator->handle(request, take_answer);
}

void Client::finish(Call& call, pb::ApiResponse response) {
  if (!call.listener) return;
  Exchange& exchange = call.exchange;
  exchange.response = std::move(response);
  timeline_.add_to_trace(hash_text(exchange.response.SerializeAsString()));
  if (exchange.response.status() == pb::ApiResponse::UNAVAILABLE)
    seek_the_leader(exchange.response.leader_url());
  witness_(exchange);
  std::exchange(call.listener, nullptr)(exchange);
}

}  // namespace ferry::simulator
