#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "client/coordinator_probe.h"
#include "client/farm_address.h"
#include "client/gateway_picker.h"
#include "net/web/client.h"
#include "protocol/api.pb.h"

namespace ferry {

// A request names a scene, a job or a worker that the farm does not have.
struct NotOnTheFarm : BadInput {
  using BadInput::BadInput;
};

// Blocking calls to whichever coordinator leads, or for bulk data to any that is running. Any
// request may be repeated, so one that gets no answer is simply put to the next coordinator. It is
// safe to share between threads.
class FarmClient {
 public:
  using Clock = std::chrono::steady_clock;
  using Seconds = std::chrono::duration<double>;

  struct Options {
    FarmAddress farm;
    std::optional<Seconds> patience;  // How long a call goes on trying; by default, for ever.
    // Told now and then why a call is taking long.
    std::function<void(const std::string&)> on_trouble = [](const std::string&) {};
    // How much longer than that a request with a body is waited for, while its coordinator is
    // alive. To give up on a change would leave it open whether the farm makes it.
    Seconds grace{28};
    // For a client inside a coordinator: it answers every request, and `farm` is not used.
    std::function<pb::ApiResponse(const pb::ApiRequest&)> in_process;
  };

  // Throws BadInput if the farm's address makes no sense.
  explicit FarmClient(Options options);
  ~FarmClient();

  const Options& options() const { return options_; }

  // The leader's answer, whatever its status. Throws RefusedForNow when patience runs out. It
  // gives a push or a removal its `version`, and a `change_key` if it has none.
  pb::ApiResponse ask(const pb::ApiRequest& request);
  // The same, but any status other than OK is thrown as the Error that it stands for.
  pb::ApiResponse call(const pb::ApiRequest& request) { return accepted(ask(request)); }
  // One try at one coordinator. It is UNAVAILABLE within seconds if that one is frozen or gone.
  pb::ApiResponse ask_once(const pb::ApiRequest& request);

  // For a caller that waits for the farm: tells the user why, or throws RefusedForNow if patience
  // has run out.
  void endure(const std::string& trouble, Seconds waited);

  // Connects to every gateway in the background, so that the first bulk data need not wait.
  void expect_bulk_data() { gateways_.probe_all(); }

  // The URL of the coordinator that the next request will go to.
  std::string presumed_leader();

  static pb::ApiResponse accepted(pb::ApiResponse response);

 private:
  using Connection = std::unique_ptr<WebClient>;
  using Presence = CoordinatorProbe::Presence;

  pb::ApiResponse ask_the_leader(const pb::ApiRequest& request);
  std::chrono::milliseconds time_to_answer(const pb::ApiRequest& request, Seconds waited) const;
  pb::ApiResponse ask_once(const pb::ApiRequest& request, std::chrono::milliseconds timeout);
  pb::ApiResponse ask_at(const std::string& url, const pb::ApiRequest& request,
                         std::chrono::milliseconds timeout);
  Connection connect(const std::string& url) const;
  // Throws Failure if no answer comes.
  pb::ApiResponse exchange(WebClient& connection, const pb::ApiRequest& request,
                           std::chrono::milliseconds timeout) const;
  Presence ask_who_leads(WebClient& connection, std::chrono::milliseconds timeout) const;
  Presence glance(const std::string& url);
  Presence probe(const std::string& url, std::chrono::milliseconds timeout);
  bool open_connections(const std::string& url);
  pb::ApiResponse exchange_while_alive(WebClient& connection, const std::string& url,
                                       const pb::ApiRequest& request,
                                       std::chrono::milliseconds timeout);
  void suspect(const std::string& url);
  bool is_suspect(const std::string& url);
  void pass_over(const std::string& url, const std::string& hint);
  Connection take_connection(const std::string& url);
  void keep_connection(const std::string& url, Connection connection);
  void report_trouble(const std::string& trouble);

  const Options options_;
  const std::optional<Tls> tls_;

  std::mutex mutex_;
  std::string leader_;  // Presumed; empty until the first request.
  size_t turn_ = 0;     // Which of the coordinators to try when nothing better is known.
  std::map<std::string, Clock::time_point> suspect_until_;
  Clock::time_point next_report_;
  std::mutex idle_mutex_;
  std::multimap<std::string, Connection> idle_;
  std::map<std::string, CoordinatorProbe> probes_;  // Under `mutex_`. None is ever erased.
  GatewayPicker gateways_;  // Last, because its probes use the rest until it is destroyed.
};

uint64_t draw_change_key();

}  // namespace ferry
