#include "cli/local_farm/etcd_members.h"

#include <httplib.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr std::chrono::seconds kPatience{3};

fs::path formed_mark(const FarmRecord& farm) { return fs::path(farm.dir) / "etcd-formed"; }

const std::string& option_of(const FarmProcess& process, std::string_view name) {
  const auto option = std::ranges::find(process.command, name);
  FERRY_ASSERT(process.command.end() - option > 1);
  return *std::next(option);
}

json ask(const FarmProcess& member, const std::string& verb, const json& request) {
  httplib::Client client(option_of(member, "--advertise-client-urls"));
  client.set_connection_timeout(kPatience);
  client.set_read_timeout(kPatience);
  const httplib::Result result =
      client.Post("/v3/cluster/member/" + verb, request.dump(), "application/json");
  if (!result) throw Failure("it does not answer");
  json answer = json::parse(result->body, nullptr, false);
  if (result->status != 200 || !answer.is_object()) throw Failure("{}", result->body);
  return answer;
}

}  // namespace

void note_etcd_formed(const FarmRecord& farm) {
  if (!std::ofstream(formed_mark(farm)))
    throw Failure("{}: cannot be written", formed_mark(farm).string());
}

FarmProcess* plan_etcd_replacement(FarmRecord& farm) {
  if (!fs::exists(formed_mark(farm))) return nullptr;
  FarmProcess* lost = nullptr;
  for (FarmProcess& process : farm.processes) {
    if (process.role != "etcd" || fs::exists(fs::path(process.data_dir) / "member/wal")) continue;
    if (lost != nullptr) {
      throw Failure(
          "{} and {} have both lost their data, and etcd can do without only one; put either back, "
          "or delete every etcd folder and {} to forget the farm's jobs and scenes",
          lost->data_dir, process.data_dir, formed_mark(farm).string());
    }
    lost = &process;
    lost->command.insert(lost->command.end(), {"--initial-cluster-state", "existing"});
  }
  return lost;
}

std::optional<Holdup> make_room_in_etcd(const FarmRecord& farm, const FarmProcess& member) {
  const FarmProcess& other = *std::ranges::find_if(farm.processes, [&](const FarmProcess& process) {
    return process.role == "etcd" && process.name != member.name;
  });
  const json peer_urls = json::array({option_of(member, "--initial-advertise-peer-urls")});
  try {
    json listing = ask(other, "list", json::object());
    for (json& listed : listing["members"]) {
      if (listed["peerURLs"] == peer_urls) ask(other, "remove", {{"ID", listed["ID"]}});
    }
    ask(other, "add", {{"peerURLs", peer_urls}});
    return std::nullopt;
  } catch (const Failure& failure) {
    return Holdup{other, fmt::format("will not replace {}: {}", member.name, failure.what())};
  }
}

}  // namespace ferry
