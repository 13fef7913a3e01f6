#include "cli/ops/local_farm/readiness.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "net/web/client.h"

namespace ferry {
namespace {

constexpr std::chrono::seconds kPatience{3};

std::set<std::string> workers_that_are_up(const std::string& body) {
  std::set<std::string> names;
  nlohmann::json farm = nlohmann::json::parse(body, nullptr, false);
  if (!farm.is_object()) return names;
  for (const nlohmann::json& worker : farm["workers"]) {
    if (worker.value("up", false)) names.insert(worker.value("name", ""));
  }
  return names;
}

// A coordinator asks a member that was down again only every few seconds.
bool reaches_every_etcd_member(const std::string& body) {
  nlohmann::json farm = nlohmann::json::parse(body, nullptr, false);
  return farm.is_object() && std::ranges::all_of(farm["etcd"], [](const nlohmann::json& member) {
           return member.value("up", false);
         });
}

}  // namespace

std::optional<Holdup> find_holdup(const FarmRecord& farm) {
  const FarmProcess* coordinator = nullptr;
  std::optional<std::set<std::string>> up;
  auto url = farm.address.coordinators.begin();
  const std::optional<Tls> tls = farm.address.tls();
  for (const FarmProcess& process : farm.processes) {
    if (process.role != "coordinator") continue;
    coordinator = &process;
    WebRequest request{"GET", "/v1/farm"};
    if (tls) request.headers["Authorization"] = "Bearer " + farm.address.token;
    try {
      const WebResponse answer =
          WebClient(address_in(*url++, tls), tls).send(request, {kPatience, kPatience});
      if (answer.status != 200) continue;
      if (!reaches_every_etcd_member(answer.body))
        return Holdup{process, "has not reached every etcd member"};
      up = workers_that_are_up(answer.body);
    } catch (const Failure&) {
      return Holdup{process, "does not answer"};
    }
  }
  FERRY_ASSERT(coordinator != nullptr);
  if (!up) return Holdup{*coordinator, "finds no leader"};
  for (const FarmProcess& process : farm.processes) {
    if (process.role == "worker" && !up->contains(process.name)) {
      return Holdup{process, "has not joined"};
    }
  }
  return std::nullopt;
}

}  // namespace ferry
