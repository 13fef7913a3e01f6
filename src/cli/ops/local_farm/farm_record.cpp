#include "cli/ops/local_farm/farm_record.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {
namespace {

using Json = nlohmann::ordered_json;

Json json_of(const FarmProcess& process) {
  Json json{{"role", process.role},         {"name", process.name}, {"pid", process.pid},
            {"data_dir", process.data_dir}, {"log", process.log},   {"command", process.command}};
  if (!process.cgroup.empty()) json["cgroup"] = process.cgroup;
  return json;
}

FarmProcess process_from(const Json& json) {
  return {json.at("role"),    json.at("name"),          json.at("data_dir"), json.at("log"),
          json.at("command"), json.value("cgroup", ""), json.at("pid")};
}

}  // namespace

std::optional<FarmRecord> FarmRecord::read(const std::filesystem::path& dir) {
  const std::filesystem::path path = path_in(dir);
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    const Json json = Json::parse(read_file(path));
    FarmRecord farm{json.at("dir"),
                    {json.at("workers"), json.at("worker_memory"), json.at("worker_threads"),
                     json.at("replicas"), json.at("cgroups"), json.contains("token"),
                     json.value("copies", FarmSettings().copies), json.value("store", ""),
                     json.value("outputs", "")},
                    json.at("port_blocks"),
                    json.at("etcd_peers"),
                    {json.at("coordinators"), json.value("ca", ""), json.value("token", "")}};
    for (const Json& process : json.at("processes"))
      farm.processes.push_back(process_from(process));
    return farm;
  } catch (const Json::exception& error) {
    throw BadInput("{}: is not as `ferry farm up` writes it: {}", path.string(), error.what());
  }
}

std::optional<FarmRecord> FarmRecord::find(const std::filesystem::path& dir) try {
  return read(dir);
} catch (const std::exception&) {
  return std::nullopt;
}

void FarmRecord::write() const {
  Json json;
  address.write_to(json);
  json.update(Json{{"dir", dir},
                   {"workers", settings.workers},
                   {"worker_memory", settings.worker_memory},
                   {"worker_threads", settings.worker_threads},
                   {"replicas", settings.replicas},
                   {"copies", settings.copies},
                   {"cgroups", settings.cgroups},
                   {"port_blocks", port_blocks},
                   {"etcd_peers", etcd_peers}});
  if (!settings.store.empty()) json["store"] = settings.store;
  if (!settings.outputs.empty()) json["outputs"] = settings.outputs;
  for (const FarmProcess& process : processes) json["processes"].push_back(json_of(process));
  const std::string text = json.dump(2) + "\n";
  if (settings.secure) {
    write_secret_file(path_in(dir), text);
  } else {
    write_file_atomically(path_in(dir), bytes_of(text));
  }
}

std::optional<Tls> FarmRecord::tls() const {
  return settings.secure ? std::optional(secrets().tls()) : std::nullopt;
}

}  // namespace ferry
