// Asks for a token, and shows this region's status.
const token = Object.assign(document.createElement('input'), { type: 'password', placeholder: 'Token' });
const status = document.createElement('pre');
token.onchange = async () => {
  const answer = await fetch('/v1/status', { headers: { Authorization: `Bearer ${token.value}` } });
  status.textContent = JSON.stringify(await answer.json(), null, 2);
};
document.body.append(token, status);
