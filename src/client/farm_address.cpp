#include "client/farm_address.h"

#include <nlohmann/json.hpp>
#include <regex>
#include <sstream>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {
namespace {

constexpr size_t kMaxUrlBytes = 300;

std::vector<std::string> listed_in_text(const std::string& list) {
  std::vector<std::string> urls;
  std::istringstream stream(list);
  for (std::string url; std::getline(stream, url, ',');) urls.push_back(url);
  return urls;
}

FarmAddress read_farm_file(std::filesystem::path path) {
  if (std::filesystem::is_directory(path)) path /= "farm.json";
  const Bytes text = read_file(path);
  try {
    const nlohmann::json file = nlohmann::json::parse(text);
    return {file.at("coordinators"), file.value("ca", ""), file.value("token", "")};
  } catch (const nlohmann::json::exception&) {
    throw BadInput("{}: is not a farm.json: it has no list of `coordinators`", path.string());
  }
}

}  // namespace

FarmAddress FarmAddress::find(const std::string& farm) {
  const bool is_list = farm.find("://") != std::string::npos;
  FarmAddress found = is_list ? FarmAddress{listed_in_text(farm)} : read_farm_file(farm);
  if (found.coordinators.empty()) throw BadInput("{}: names no coordinator", farm);
  for (std::string& url : found.coordinators) {
    if (url.ends_with('/')) url.pop_back();
    if (!is_coordinator_url(url)) {
      throw BadInput("{}: '{}' is not of the form http://HOST:PORT or https://HOST:PORT", farm,
                     url);
    }
  }
  return found;
}

void FarmAddress::write_to(nlohmann::ordered_json& file) const {
  file["url"] = coordinators.front();
  file["coordinators"] = coordinators;
  if (authority.empty()) return;
  file["token"] = token;
  file["ca"] = authority;
}

std::optional<Tls> FarmAddress::tls() const {
  const bool secured = !authority.empty() || !token.empty();
  for (const std::string& url : coordinators) {
    if (url.starts_with("https") == secured) continue;
    if (secured)
      throw BadInput("{}: a token is never sent without TLS; the URL must be https", url);
    throw BadInput("{}: a farm with TLS is reached through a farm file from `ferry token issue`",
                   url);
  }
  return secured ? std::optional(Tls(authority)) : std::nullopt;
}

bool is_coordinator_url(const std::string& url) {
  static const std::regex form(R"(https?://([\w.-]+|\[[\da-fA-F:]+\]):\d{1,5})");
  return url.size() <= kMaxUrlBytes && std::regex_match(url, form) &&
         std::stoi(url.substr(url.rfind(':') + 1)) <= UINT16_MAX;
}

}  // namespace ferry
