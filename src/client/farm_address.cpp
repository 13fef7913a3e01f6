#include "client/farm_address.h"

#include <nlohmann/json.hpp>
#include <regex>
#include <sstream>

#include "base/error.h"
#include "base/file.h"

namespace ferry {
namespace {

constexpr size_t kMaxUrlBytes = 300;

std::vector<std::string> listed_in_text(const std::string& list) {
  std::vector<std::string> urls;
  std::istringstream stream(list);
  for (std::string url; std::getline(stream, url, ',');) urls.push_back(url);
  return urls;
}

std::vector<std::string> listed_in_file(std::filesystem::path path) {
  if (std::filesystem::is_directory(path)) path /= "farm.json";
  const Bytes text = read_file(path);
  try {
    return nlohmann::json::parse(text).at("coordinators").get<std::vector<std::string>>();
  } catch (const nlohmann::json::exception&) {
    throw BadInput("{}: is not a farm.json: it has no list of `coordinators`", path.string());
  }
}

}  // namespace

std::vector<std::string> find_coordinators(const std::string& farm) {
  const bool is_list = farm.find("://") != std::string::npos;
  std::vector<std::string> urls = is_list ? listed_in_text(farm) : listed_in_file(farm);
  if (urls.empty()) throw BadInput("{}: names no coordinator", farm);
  for (std::string& url : urls) {
    if (url.ends_with('/')) url.pop_back();
    if (!is_coordinator_url(url)) {
      throw BadInput("{}: '{}' is not of the form http://HOST:PORT", farm, url);
    }
  }
  return urls;
}

bool is_coordinator_url(const std::string& url) {
  static const std::regex form(R"(http://([\w.-]+|\[[\da-fA-F:]+\])(:\d{1,5})?)");
  return url.size() <= kMaxUrlBytes && std::regex_match(url, form);
}

}  // namespace ferry
