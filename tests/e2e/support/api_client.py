"""Calls a gateway's HTTP API."""
import http.client
import json


class Client:
    """One connection to a gateway, with a new token."""

    def __init__(self, cluster, role="engineer", gateway=0):
        issued = cluster.json("token", f"an-{role}", "--role", role, "--dir", cluster.folder)
        self.token, self.token_id = issued["token"], issued["id"]
        self.connection = http.client.HTTPConnection(cluster.gateways[gateway].http)

    def send(self, method, path, body=None, **headers):
        headers = {"Authorization": f"Bearer {self.token}", **headers}
        text = body if body is None or isinstance(body, str | bytes) else json.dumps(body)
        self.connection.request(method, path, text, headers)
        response = self.connection.getresponse()
        response.content = response.read()
        response.text = response.content.decode(errors="replace")
        return response

    def json(self, method, path, body=None, status=200):
        response = self.send(method, f"/api/v1/{path}", body)
        assert response.status == status, response.text
        return json.loads(response.text)
