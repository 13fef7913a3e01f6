#include "cli/local_farm/etcd_members.h"

#include <fmt/format.h>
#include <httplib.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/local_farm/port_blocks.h"
#include "cli/local_farm/processes.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kPatience = 2s;
constexpr auto kTrialTime = 30s;

bool has_data(const fs::path& data_dir) { return fs::exists(data_dir / "member/wal"); }

json ask(const std::string& url, const std::string& call, const json& request) {
  httplib::Client client(url);
  client.set_connection_timeout(kPatience);
  client.set_read_timeout(kPatience);
  const httplib::Result result = client.Post("/v3/" + call, request.dump(), "application/json");
  if (!result) throw Failure("{} does not answer", url);
  json answer = json::parse(result->body, nullptr, false);
  if (result->status != 200 || !answer.is_object()) throw Failure("{}: {}", url, result->body);
  return answer;
}

// Made beforehand, since the child of a process with threads may not allocate.
class Launch {
 public:
  explicit Launch(Command command) : command_(std::move(command)) {
    for (std::string& argument : command_) arguments_.push_back(argument.data());
    arguments_.push_back(nullptr);
  }

  // Returns only if it fails.
  void replace_this_process() const {
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, nullptr);
    execv(arguments_[0], arguments_.data());
  }

 private:
  Command command_;
  std::vector<char*> arguments_;
};

// While the others have a leader a member's vote can do no harm, and that leader knows how much it
// should have: given less, or damaged data, etcd exits.
bool survives_a_trial(const Command& etcd) {
  const Launch launch(etcd);
  const std::string& url = option_of(etcd, "--advertise-client-urls");
  std::signal(SIGCHLD, SIG_DFL);
  const pid_t child = fork();
  if (child < 0) throw Failure("cannot start {}: {}", etcd[0], std::strerror(errno));
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    launch.replace_this_process();
    _exit(1);
  }
  const auto deadline = std::chrono::steady_clock::now() + kTrialTime;
  while (!etcd_serves(url) && std::chrono::steady_clock::now() < deadline) {
    if (ending_of(child)) return false;
    std::this_thread::sleep_for(20ms);
  }
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  return true;
}

// It may be repeated, from wherever it failed.
void enlist_anew(const std::string& peer_url, const std::string& other) {
  const json peer_urls = json::array({peer_url});
  json listing = ask(other, "cluster/member/list", json::object());
  for (json& listed : listing["members"]) {
    if (listed["peerURLs"] == peer_urls)
      ask(other, "cluster/member/remove", {{"ID", listed["ID"]}});
  }
  ask(other, "cluster/member/add", {{"peerURLs", peer_urls}});
}

void wait_to_enlist(const std::string& peer_url, const std::vector<std::string>& others) {
  for (size_t turn = 0;; ++turn) {
    try {
      return enlist_anew(peer_url, others[turn % others.size()]);
    } catch (const Failure& failure) {
      if (turn % 20 == 0) fmt::print(stderr, "waiting to join etcd anew: {}\n", failure.what());
      std::this_thread::sleep_for(500ms);
    }
  }
}

}  // namespace

fs::path etcd_formed_mark(const FarmRecord& farm) { return fs::path(farm.dir) / "etcd-formed"; }

void check_etcd_data(const FarmRecord& farm) {
  std::vector<std::string> lost;
  for (const FarmProcess& process : farm.processes) {
    if (process.role == "etcd" && !has_data(process.data_dir)) lost.push_back(process.data_dir);
  }
  if (lost.size() < 2 || !fs::exists(etcd_formed_mark(farm))) return;
  throw Failure(
      "{} have lost their data, and etcd can do without only one; put it back, or delete every "
      "etcd folder and {} to forget the farm's jobs and scenes",
      fmt::join(lost, " and "), etcd_formed_mark(farm).string());
}

void become_etcd(const Command& etcd, const std::vector<std::string>& others, bool is_first_start) {
  const fs::path data_dir = option_of(etcd, "--data-dir");
  const std::string& peer_url = option_of(etcd, "--initial-advertise-peer-urls");
  // If the address is taken, this member may be running already; etcd will say so.
  if (!is_first_start && can_listen_on(HostPort::parse(peer_url.substr(peer_url.rfind('/') + 1)))) {
    if (has_data(data_dir) && std::ranges::any_of(others, etcd_serves) && !survives_a_trial(etcd)) {
      fmt::print(stderr, "{} is old or damaged, and is set aside\n",
                 (data_dir / "member").string());
      fs::remove_all(data_dir / "discarded");
      fs::rename(data_dir / "member", data_dir / "discarded");
    }
    if (!has_data(data_dir)) {
      fs::remove_all(data_dir / "member");
      wait_to_enlist(peer_url, others);
      setenv("ETCD_INITIAL_CLUSTER_STATE", "existing", 1);
    }
  }
  Launch(etcd).replace_this_process();
  throw Failure("cannot start {}: {}", etcd[0], std::strerror(errno));
}

bool etcd_serves(const std::string& url) try {
  ask(url, "kv/range", {{"key", "AA=="}});
  return true;
} catch (const Failure&) {
  return false;
}

const std::string& option_of(const Command& command, std::string_view name) {
  const auto option = std::ranges::find(command, name);
  if (command.end() - option < 2) throw BadInput("etcd must be given {} and a value", name);
  return *std::next(option);
}

}  // namespace ferry
